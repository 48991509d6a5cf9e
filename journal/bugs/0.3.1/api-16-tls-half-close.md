# api-16: over TLS, a half-closed client got no reply

- **Found by** an independent tester, which is a model.
- **Symptom.** A TLS 1.3 client that sent `close_notify` after its request got no reply, although the payment was logged.
- **Cause.** Netty's BoringSSL engine closes both directions when it reads that alert.
- **Fix.** `CloseNotifyDelay` follows the record boundaries. If the input ends with a record of at most 64 bytes, it keeps the last byte from the engine until more input arrives or the earlier requests are answered.
- **Failed attempt.** Matching the alert's exact 19 bytes missed the JDK, which pads its records.
- **Rejected, not measured.** The JDK's engine supports a half-close, but would run every client's handshake and encryption in Java on the scoring threads.
- **Not covered.** A client that pads its `close_notify` beyond 64 bytes, and TLS 1.2, which has no half-close.
- **Test.** `ClientConnectionTest.aClientGetsItsRepliesAfterItsCloseNotify`.
- **Cost.** A pipelined request whose last record is that short waits for the replies before it.
- **The first fix was incomplete** (detector-1), as an independent tester, which is a model, found. It passed the alert on while the end of an export still waited for a slow reader,
  who lost 16 to 150 KB. It now waits until the kernel has taken the output. Only the tester's script shows this case.
