# join-3: A slow consumer lost its scan

## How it showed

An independent tester, a model, found it on a running cluster of release 0.3.0. An export that was read at 20 kB/s was reset after about 11,900 of 150,000 examples.

## Cause

`ScanReader` renewed its cursors only when the consumer asked for a page, and one page took longer than the cursors' idle timeout of 180 s.

## Fix

An export renews its cursors from a timer, until it ends, fails or is closed. With that alone, the export was reset after 183 s by the write timeout, which is X19.

## Test

`JoinClusterTest.anExportKeepsItsCursorsWhileItsConsumerReadsOnePage`, which failed before the fix.

## Cost

One message to each joiner every 10 s for each open export.
