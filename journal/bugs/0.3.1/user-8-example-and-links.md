# user-8: the alias example got a 400, and the archive had broken links

- **Found by:** an independent tester, which is a model.
- **Cause:** The example's time was ahead of the README's clock, and `bin/release` left out `CONTRIBUTING.md` and `journal`.
- **Fix:** Another time, and both are in the archive.
- **Test:** `.ci/check-release` follows the links of the archive's pages.
- **Cost:** 1 MB before compression.
