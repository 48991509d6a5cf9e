# clients-24, clients-27: clients trusted the features of a scorer that was cut off

- **Found by:** an independent tester, which is a model.
- **How it showed:** The Java client refused an added feature for 10 of 80 payments. `payments import` left that column out, and exited with 0.
- **Cause:** `Discover` answered from stale state without saying so.
- **Fix:** The reply says that it is unconfirmed. Such a reply can only add features, and the client asks another scorer. Imports and exports wait for a confirmed one. The scorer does not refuse the call, since a client must be able to connect and score without a controller.
- **Test:** `JavaClientTest.takesTheFeaturesOfACurrentScorer`.
- **Cost:** `connect` takes up to 2 s longer if no scorer is current.
