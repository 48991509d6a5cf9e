# X1 to X28: documents that disagreed

A model compared the brief, the API's contract and the documents. An ID that is not here has a file of its own, or a row in the README's known issues.

| ID | Settled as | Reason |
|---|---|---|
| X1, X18, K44 to K49 | The pages state the misses, and mark the extrapolation | No plain defect was found behind a miss. The bound stays a known issue |
| X2 | K16 | |
| X3, X22 | Text | A clock that every zone had wrong must step back, or nothing would be valid for years. Deletion cannot wait for ever, since an outage looks the same |
| X4 | Closed earlier | |
| X5 | `semantics.md` has the contract's words | The exception is K2 |
| X6 | Text stands | An imported version is not trained here, and its manifest claims no cut |
| X7 | Text stands | A scorer that cannot fetch a version is cut off from it, and promise 5 forbids waiting |
| X8 | K15. `client.md` names the conditions | |
| X9 | Text | A 400 under a clock that may be wrong would make callers drop valid payments |
| X10 | K19 | |
| X12 | Text stands | A reply is bounded and says so with 413; nothing is dropped. An unmatched event holds a request id, which must expire too |
| X13 | Text stands | A feed without any watermark has no history, for which rule 8 lets only watermarks count |
| X14 | Stands | Those changes are released, with their upgrade steps |
| X15 to X17 | K9 to K13, K20, K22 and K23 | |
| X20 | Text | The product was right: readiness already follows any group that the scorer can write to |
| X21 | Text | After a failed fsync the page cache cannot be trusted, so stopping is the safe behaviour |
| X23, X24 | Text | The figures of `capacity.md` are the measured ones |
| X26 | training-11 | The three pages now describe the same command |
| X27 | Text | The upgrades to 0.3.0 and 0.3.1 stop every node, since messages between nodes changed |
| X28 | `backup.md` lists aliases | Their expiry is K43 |
