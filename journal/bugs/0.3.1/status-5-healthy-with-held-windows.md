# status-5: the page said "Healthy" with four of five windows 23 hours behind

- **Found by** an independent tester, which is a model.
- **Symptom.** A stopped source gave no warning while one window advanced.
- **Cause.** The summary ignored `wait_reasons`, so it also missed a held connector and a failing bucket.
- **Fix.** Any wait reason makes it "Partly blocked".
- **Test.** `StatusPageTest.warnsOfAnyWaitReason`, which renders a changed status in the browser.
- **Cost.** None.
