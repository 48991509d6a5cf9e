# api-6: a truncated HTTP/1.0 export looked complete

Found by an independent tester, which is a model. A scorer was killed during a streamed read, and the client saw 200 and a clean end after 2,176 of
100,000 rows.

## Cause

HTTP/1.0 delimits such a body by closing, and the kernel sends a FIN for a process that exits.

## Fix

`SO_LINGER` is 0 from the start of such a reply until the kernel has its last byte, so any earlier close sends a reset.

## Test

`ScoringFailureTest.resetsAnHttp10ExportWhenTheProcessIsKilled` kills a server process. It failed before the fix.

## Cost

None.
