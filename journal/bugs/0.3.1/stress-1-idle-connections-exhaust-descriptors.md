# stress-1: idle connections exhausted the file descriptors, and stopped the join

- **Found by** an independent tester, which is a model.
- **Symptom.** With 4,096 descriptors and 4,500 idle HTTP connections, no cut was joined.
- **Cause.** The limits on connections followed the heap alone.
- **Fix.** HTTP connections may take half of the process's descriptors, and gRPC connections an eighth.
- **Test.** `ClientConnectionTest.idleConnectionsLeaveFileDescriptorsFree`.
- **Cost.** A system call for each accepted connection. The systemd unit's limit of 1,048,576 changes no limit on connections.
