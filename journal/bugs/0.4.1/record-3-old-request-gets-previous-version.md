# record-3: an old request got the previous version

- **Found by** a model that tested 0.4.0. Two of three scorers were separated from all other nodes between a model's staging and its announcement. An old request got version 2 there, and its retry version 3.
- **Cause.** The two took their schedules as complete, since two zones have each served version. But the third had the announcement, and spread it later. The controller cannot tell whether the two had got it, so it cannot postpone it.
- **Fix.** Between the commit and the announcement, the controller tells scorers of two zones that the version exists. A scorer that knows of a due version and lacks it vouches for no schedule, and takes no cut as proof of one.
  So the old request gets 503, unless every scorer answers. That knowledge is in the runtime store, and so outlasts a restart.

| Option, by reasoning | Verdict |
|---|---|
| Publish only once two zones have stored the version | The third scorer still spreads it with its first time |
| Use the staging as the notice | No new message, but a staging can last seconds or be cancelled. A controller's failure in it would stop old requests beside a lost zone |
| Scorers promise to refuse a late version | No wait, but each promise must be durable, and the third scorer must unlearn its version |

- **Tests.** `StaleScheduleTest.anOldRequestGetsNoStaleVersionIfTwoZonesMissAnAnnouncement`, and `DeliveryScenarioTest.anOldRequestGets503WhileAVersionsTimeIsUndecided`. Tests that started a fault at the commit in order to
  hit the announcement now also, or instead, start it at the announcement.
- **A wrong first version** made `GET /v1/models` wait for the notice too, which the tester's script showed. No scorer has the version then, so reads go on.
- **Cost.** A publication takes one more round trip. If the controller fails within it, old requests need every scorer until the next controller. `Poll` has one more component, which release 0.4.0 ignores.
