# api-2: a revoked token still scored, and added an admin token

Found by an independent tester, which is a model. A call whose headers arrived before the revocation and whose body arrived after it got 200.

## Cause

The grant was checked at the headers alone. A gRPC call that sent only headers also had no timeout.

## Fix

`BlockingCall`, `ScoreHandler`, `Score` and `Discover` check the grant again when the body is complete. The timeout of a gRPC call with one request
starts at its headers.

## Test

`RevocationTest.refusesAnHttpBodyThatFollowsTheRevocation`, `refusesAGrpcMessageThatFollowsTheRevocation` and
`GrpcStreamTest.timesOutAUnaryCallThatSendsOnlyHeaders`. All failed before the fix.

## Cost

One more map look-up per request on a cluster with tokens.
