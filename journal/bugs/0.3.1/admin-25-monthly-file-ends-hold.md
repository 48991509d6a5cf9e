# admin-25: a monthly file during a hold made a skewed model the anchor

- **Found by** an independent tester, which is a model.
- **Symptom.** The served ratio fell from 0.97 to 0.07 when an honest file arrived with its watermark.
- **Cause.** As [admin-24](admin-24-import-ends-hold.md): labels of days that the source's watermark had not passed counted as a revision.
- **Fix.** An anchor stores its sources' watermark days, and only the labels before them can revise it.
- **Test.** `PublicationGateTest.aFileThatAdvancesItsWatermarkKeepsAHold`.
- **Cost.** One more stored field. An anchor of 0.3.0 lacks it, and is judged on all labels.
