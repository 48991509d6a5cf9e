# storage-13b: a copy adopted only the revocations that its controller's node knew

- **Found by:** a reviewer of the fix of [storage-13](storage-13-copy-accepts-revoked-token.md), which is a model, by reading. The simulator reproduced it.
- **How it showed:** Only the scorers had stored the later tokens, and they started after the coordinators. The copy's metadata kept its old tokens.
- **Cause:** The first term read the tokens of its own node alone.
- **Fix:** It commits the newest tokens of all members that answer, and [waits for a scorer](copies-42-emptied-position-drops-a-watermark.md).
- **Left:** A revocation that none of those nodes has stored. They include a majority of the coordinators, and `tokens revoke` returns only once the nodes that are up have it.
- **Test:** `EmptiedPositionTest.aCopyAdoptsARevocationThatOnlyItsScorersStored`, which fails without the fix.
- **Cost:** That of copies-42.
