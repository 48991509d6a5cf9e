# admin-65: the C locale changed a feature's name

- **Found by:** an independent tester, which is a model.
- **How it showed:** `features add` stored two U+FFFD for one letter, for good.
- **Cause:** The JVM decodes arguments by the locale, and replaces what it cannot decode.
- **Fix:** Such an argument is refused. In a UTF-8 locale the character is accepted, so that a damaged name can be retired.
- **Test:** `CommandEnvironmentTest.anArgumentThatTheLocaleCannotDecodeIsRefused`.
- **Cost:** None.
