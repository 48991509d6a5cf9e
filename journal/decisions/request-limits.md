# Bounding requests in progress

**In release 0.4.** Partial messages are still charged to a budget, but by [our own gRPC server](grpc-on-frames.md), to an account of [`MemoryPool`](overload.md#one-shedder-and-one-pool). The fix for
a half-closed client holds.

## Unfinished gRPC messages

**Problem.** gRPC limited each message to 16 MiB, but a connection may have 1,024 calls, and the deframer returns flow-control credit
while it assembles a message. So the flow-control window bounds nothing: one connection could hold 16 GiB, for as long as it answered pings.
Found by reading the limits, not by an outage.

| Option | Result |
|---|---|
| Lower the message size or the calls per connection | Breaks the contract's 16 MiB, or concurrent unary scoring, and still multiplies by the connections |
| Limit concurrent calls in an interceptor | It sees no bytes, so it must assume 16 MiB a call: 32 calls on an 8 GiB heap |
| Charge bytes in a `ServerStreamTracer` | Chosen. It is told of every DATA frame, and an exception from it ends the call with its status |

The last behavior is not a documented contract of gRPC, so `GrpcLimitsTest` holds it: of two 12 MiB partial messages under a 20 MiB budget one
gets `UNAVAILABLE`, and a score still succeeds. Scoring has its own budget, since a burst of labels would otherwise end a score stream. A
message also gets 90 s to arrive, or one stalled client would keep the budget. The cost per message (two atomic additions and one timer) was not measured.

A first test held one large body and polled with a second until that was refused. It failed under load, because the poll can arrive first, and
then the held body is the one refused. The tests now send two and accept either as the refused one.

## A half-closed client that reads slowly

**Problem.** A client that shuts down its output and then reads a 20 MB stream slowly gets a reset once the socket's buffer is full.

**Cause**, from the bytecode of Netty 4.2.21's `EpollIoHandler`: when a channel has no events left it is removed from epoll, but its
registration still says that it is added. The next blocked write modifies a registration that does not exist. Netty's pull request 16689 added
the removal, to end a busy loop.

| Option | Why not |
|---|---|
| An older Netty | Has that busy loop, and lacks later fixes |
| Register the channel again | It is removed again after each blocked write |
| NIO for client connections | Changes the transport of every score for one rare kind of client |

None of these was built. Netty lets an `IoHandler` be decorated, so `EpollRegistrationFix` replaces the empty event mask with `EPOLLET`
alone. The socket then stays registered, and an error or a hang-up, which epoll reports whatever the mask, wakes the loop once and not for
ever. It adds no system call. `HttpReadTest` reads the whole stream after a half-close.
