# K66: A fix of a division by zero had no test

## How it showed

A model that reviewed the journal found that the fix in `QueryServer.readPages` had no test.

## Cause

The cursors' budget was divided by the number of open stores, which is 0 just after the only one closes.

## Fix

It was fixed in release 0.3.0.

## Test

`JoinClusterTest.refusesAScanWhoseOnlyStoreHasJustClosed`. With that fix removed, it fails with an `ArithmeticException`.

## A connection without a file descriptor

That fix of 0.3.0 had no test either. With it removed, `PeerNetworkTest.failsACallWhoseSocketCannotBeCreated` fails with "channel not registered to an event loop".

## The timeouts of rejected messages

`KafkaConnectorTest.keepsOneWriteOfRejectedMessagesInFlight` asserts both properties of the connector's producer. It stages no outage, which would take two minutes.

## Regression scenarios

Each was run with its fix removed.

| Seed | Result |
|---|---|
| 251096 | `RegressionScenarioTest.aDeposedControllerDeniesNoMember` fails |
| 278187 | `aScoreAtTheEndOfAPartitionSucceeds` fails at two of three timings, and `WriterTest.failsOnlyTheExpiredCallsOfAStalledStream` at five of seven |
| 242020 | Its scenario still passes. `ClockOffsetTest.aFirstSampleThatWasQueuedIsCorrectedAtOnce` was added, and fails |
