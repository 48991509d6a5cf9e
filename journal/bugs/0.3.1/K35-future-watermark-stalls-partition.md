# K35: a watermark from the future stalled its partition

Known from the design, and shown by an independent tester, which is a model. Two scorers' clocks were a year ahead while no controller ran. After the
correction, every watermark of that partition got 200 and was ignored.

## Cause

The log keeps each feed's highest watermark, which hid the lower, honest ones.

## Fix

A logged watermark has a generation in its high bits. The controller publishes the next generation for a feed whose logged watermark it has lowered, so
the next honest one is the highest again. Generation 0 is the time itself, so the log's format and older data are unchanged. The generation follows from
the stored clamp.

A watermark that is sent before the scorer has heard of the generation is still ignored; the next one counts. The controller's own record of a
connector's or an added partition's watermark is not lowered, so such a feed then follows the reporting partition's own watermark.

## Test

`ClockScenarioTest.aWatermarkFromTheFutureDoesNotStallItsPartition`, which failed before the fix.
