# core-103: a wiped scorer listed the models without the newest

- **Found by** an independent tester, which is a model.
- **Symptom.** One scorer had missed some versions, a second returned on an empty disk, and the third and the controller were down. `GET /v1/models` answered 200 without versions that had served.
- **Cause.** Without a controller, the listing took any fresh schedule for complete. Two stale scorers make each other fresh, which rule 2 allows only for scoring.
- **Fix.** Scorers of two zones have each version that has served. So without a controller the listing polls every scorer, and answers 503 if some scorer is silent and two zones have one that is silent or
  may have lost versions. A scorer may have lost them until, since its start, a controller or its whole replica group has answered. Scoring is unchanged.
- **First fix.** It asked that only of the listing scorer, and missed one that was paused instead of restarted, and then reached only a wiped peer.
- **Rejected.** Always 503 without a controller, which would hide the manifests of the versions that still serve. `highest-version`, which only coordinators have, and which would not help the stale scorer.
- **Test.** `ModelServingTest.aWipedAndAStaleScorerListNoManifestsUntilTheThirdReturns` fails without the fix. `aPausedScorerThatReachesOnlyAWipedPeerListsNoManifests` covers the paused scorer.
- **Cost.** A scorer that starts while the controller and a peer of its group are down answers the listing with 503, even if its disk is intact.
