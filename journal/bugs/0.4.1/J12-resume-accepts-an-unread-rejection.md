# J12: `sources resume` accepted a message that was rejected after the operator's read (partly open)

- **Found by** a model that read the code of 0.4.0.
- **Cause.** The command did not say which rejections it accepts.
- **Fix.** With `--rejected-count`, the controller refuses the command unless the source has exactly that count. The documented procedure notes the count before it reads the topic.
- **Open.** The operator reads from Kafka. So "two rejections, read, resume" and "rejection, read, rejection, resume" are the same calls to the cluster, and the plain command of 0.4.0's procedure must succeed in the first. Two tests of `SourceHoldTest` run those calls with opposite expectations, and `aResumeWithoutACountAcceptsNoRejectionThatFollowedTheRead` is expected to fail.
  The count also covers a message whose copy still waits for an unavailable dead-letter topic.
- **Rejected, by reasoning.** Accepting only the first rejection of each partition needs one command for each message. A quiet period before the command is a threshold, which a slower operator exceeds.
- **Test.** `SourceHoldTest.aResumeWithACountAcceptsNoLaterRejection`.
- **Cost.** `source.resume` has one more component. It gets 409 before `upgrade finalize`, since 0.4.0 would ignore it.
