# feeds-7: a backlog of refused messages made the Kafka connector repeat one poll

- **Found by** a model that tested 0.4.0. With 10,000 labels that were 9 hours ahead and a round trip of 10 ms, a poll took 11 minutes. Its commit failed, and none of 12,000 later labels arrived.
- **Cause.** Each refused message takes about four calls, and the connector polled again only after all records.
- **Fix.** Once a commit is due, the sender stops between two parts of a batch. The reader commits, and polls from there.
- **Rejected, by reasoning.** Rejecting early messages by the discovered time, without a call: a held clock accepts later times than it shows, and other refusals would still loop.
- **Test.** `TopicReaderTest.pollsInTimeThroughABacklogOfRefusedMessages`.
- **Cost.** The rest of the poll is fetched again every 2 s. A refused message is as slow as before.
