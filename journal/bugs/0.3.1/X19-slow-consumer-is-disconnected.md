# X19: A consumer that read every second was disconnected

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. An export that was read at 4 KiB a second was reset after about 140 s.

## Cause

`BlockingCall.awaitWrite` gave a whole chunk 2 minutes. Linux also reports a socket as writable only once a third of its buffer is free, so a slow reader showed no progress at all.

## Fix

`HttpConnection` alone has the write timeout, and restarts it whenever the waiting output changes. A streamed reply sets `TCP_NOTSENT_LOWAT` to 128 KiB, so that the kernel accepts data in small steps. Without epoll the steps stay large. gRPC was not changed.

## Test

`HttpReadTest.keepsASlowClientAndResetsOneThatReadsNothing`.

## Cost

More wake-ups for a fast export, which was not timed. A client must still read about 128 KB in 2 minutes.
