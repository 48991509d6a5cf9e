# files-5: an invisible character became part of a feature's name

- **Found by:** an independent tester, which is a model.
- **How it showed:** The cluster started, and refused that feature as unknown.
- **Cause:** Names were not checked for such characters.
- **Fix:** A new cluster's configuration is refused.
- **Test:** `ClusterCommandTest.refusesAnInvisibleCharacterInAName`.
- **Cost:** None.
