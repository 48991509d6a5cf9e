# peak-1: a late witness omitted a key that was small at the request's time

- **Found by** a model tester, who delayed the peer calls by 185 ms at the start of a device's burst. Counts of about 130 lacked up to 29 acknowledged payments.
- **Cause.** The reader listed the rows of a small key, and relied on the witness for its last 100 ms. Later requests had made the key large before the witness got the call, and it omitted every key that had been large.
- **Fix.** A tree keeps the earliest `event_time` at which a request found it large. The witness omits only requests from that time on.
- **Rejected.** Never omitting a large key makes the witness read every hot key. Comparing with the reader's position in the witness's batches differs only for requests out of order,
  whose window does hold over 256 rows by the reply.
- **Tests.** `TwoCopiesTest.aWitnessSuppliesTheRowsOfAKeyThatWasSmallAtTheRequestsTime` gave 120 of 150 before.
  The simulator's audits allowed a large key 1 s throughout. They now allow 100 ms, unless a scorer was down within a second of the request.
- **Cost.** The witness decodes one more time for each recent large key.
