# connectors-9: an import released held watermarks

- **Found by:** an independent tester, which is a model.
- **How it showed:** A watermark of July 2 applied the held one of July 31.
- **Cause:** A report without offsets got the stored watermarks, held ones included.
- **Fix:** While a source is held, it gets at most its own.
- **Test:** `SourceWatermarkTest.aWatermarkWithoutOffsetsReleasesNoHeldOne`. The tester's script passes.
- **Cost:** None.
