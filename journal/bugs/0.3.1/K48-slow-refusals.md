# K48: refusals under overload took over a second

- **Found by** a model's reading of [overload.md](../../decisions/overload.md): on streams, the p99 of refusals was 1.18 s in one run and 91 ms in another.
- **Cause.** Not traced. A model read `LoadShedder` for a plain defect, and found none. By design it answers a stream's backlog for 500 ms before it refuses, and a refusal waits behind the earlier batches.
- **Not changed,** and not measured again.
- **Test.** `LoadShedderTest` covers the rule. The `overload` check, which covers what is acknowledged meanwhile, passed on 5e917de.
