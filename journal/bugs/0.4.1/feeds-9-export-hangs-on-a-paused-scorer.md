# feeds-9: `examples export` hung while one scorer was paused

- **Found by** a model that tested 0.4.0. With one of three nodes paused, 6 of 6 commands still waited after 150 s.
- **Cause.** A stream has no deadline. The kernel accepts the connection, and keepalive starts only after the HTTP/2 handshake.
- **Fix.** The client opens a stream on the scorer that has just answered a discovery, which has the usual timeouts and retries. Keepalive detects a later pause.
- **Rejected, by reasoning.** A deadline for the first batch: a selective export may scan for long before it. Leaving out the scorers that are `down`: that state lags, and is absent without discovery.
- **Test.** `UnaryCallsTest.aStreamAvoidsAScorerThatDoesNotAnswer`.
- **Cost.** One more call for each stream. With every scorer down, a stream fails after 6 s instead of at once.
