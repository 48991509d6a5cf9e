# K39b: a large reply failed on a slow link

- **Found by** a review by a model, and shown by an independent tester, which is a model.
- **Symptom.** A peer connection closed after 5 s, in the middle of a reply.
- **Cause.** Only a whole frame ended a connection's silence, and `join.look-up` had 2 s for a reply of any size.
- **Fix.** Any received bytes end it. A look-up's timeout grows with the size that it permits: 2.1 s for the first try of 256 KiB, and 22 s for 40 MiB, which needs 17 Mbit/s.
  The first change alone did not pass the tester's script.
- **Test.** `PeerNetworkTest.keepsAConnectionOnWhichOneReplyArrivesSlowly` and `SlowLookUpTest`.
- **Cost.** One more handler on outbound connections. A look-up of over 256 KiB notices a paused owner when the silent connection closes, after 5 s instead of 2.
