# status-6: a search for an alias said that no label has it

- **Found by** an independent tester, which is a model.
- **Symptom.** A held label named the alias.
- **Cause.** The search takes request ids, and its message said "id".
- **Fix.** The message says that aliases cannot be searched.
- **Test.** `StatusPageTest.saysThatAliasesCannotBeSearched`.
- **Cost.** None.
