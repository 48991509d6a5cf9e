# Leads on training and the gate that were not settled

Independent testers, which are models, saw these on running clusters. None has a confirmed cause or a test.

| Lead | Seen |
|---|---|
| After a quick source became slower, 0.15 and then 0.41 of the fraud rate was served, despite `feed_changed` and without a resume | In one run of four, on an overloaded machine |
| `models reproduce` got 410 after 22 of 24 hours, following a pause of 11 hours | In one try of 13 |
| No version for 90 s after the trainers resumed | Once |

The false `feed_changed` as declines begin now has a test, as [learning-92](learning-92-declines-begin.md).
