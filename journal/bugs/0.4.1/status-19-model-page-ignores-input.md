# status-19: the model page ignored a time with a zone, `v30` and a new candidate

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** A `datetime-local` input discards such a time, the API takes a bare number, and the candidates were loaded once.
- **Fix.** The page converts the time and the version, and loads the candidates at each update.
- **Test.** Three of `StatusPageTest`, from `modelPageAcceptsALinkWithAUtcTime` on.
- **Cost.** None for scoring, and no format changed.
