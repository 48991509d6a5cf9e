# check5-3: a scorer of 0.4.0 ignored `--rejected-count`

- **Found by** a model that tested the fix of [J12](J12-resume-accepts-an-unread-rejection.md) in a mixed cluster. The hold ended despite a wrong count.
- **Cause.** Only the new scorer checked the protocol version, and 0.4.0 ignores an unknown query parameter.
- **Fix.** The command reads the protocol version first, and refuses the option before `upgrade finalize`.
- **Test.** `SourcesCommandTest`.
- **Cost.** One more call before that command.
