# access-7: after a pause, gRPC served reads to a revoked token

- **Found by** a model tester, from a lead of a design review.
- **Symptom.** 30 of 30 gRPC calls succeeded on a scorer that had been paused during the revocation. HTTP refused them.
- **Cause.** HTTP confirmed the token with its peers for all routes. gRPC did so in each method, and six lacked it, as did `ImportPayments`.
- **Fix.** Both run their calls through `AccessCheck`. Only scoring, the status and discovery go by the tokens that the node knows (K41). No other option was tried.
- **Test.** `CallAccessTest.aScorerThatMissedTheRevocationRefusesEveryCall` takes the calls from the router and from the service's descriptor.
- **Cost.** A scorer that reaches no other zone answers these calls with `UNAVAILABLE`, as it did over HTTP.
