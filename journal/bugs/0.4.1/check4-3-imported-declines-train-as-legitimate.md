# check4-3: an imported model's declines made the history's declines train as legitimate

- **Found by** a model that tested the fix of skew-3 before its release. Imported history had `declined` for 80% of a small segment. After a model that reads a log-only feature had served with a policy for six hours, the learner scored the segment 0.05, where its fraud rate was 0.2.
- **Cause.** One decline by an imported model made `DeclinedOutcomes` draw a label for every earlier declined row from its logged score. That score had not decided an imported row's decline.
- **Fix.** For a log-only feature, only the rows that a policy declined by an imported model's score are imputed. The others are left out, as in 0.4.0.
- **Test.** `DeclinedOutcomesTest.anImportedModelsDeclinesDoNotMakeEarlierDeclinesLegitimate`.
- **Cost.** None in speed or formats. History that was declined by the log-only feature remains a biased sample.
- **Not changed.** By reading, the rows that have a retired feature are all imputed, imported ones included, as in 0.4.0.
