# operator2-2: a scorer of 0.4.0 ignored `nodes replace --generation`, and the command reported success

- **Found by** a model tester, during a rolling upgrade from a real 0.4.0.
- **Symptom.** Exit code 0, and the machine that was to be retired went on scoring.
- **Cause.** Only a scorer of this release answers 409 for that field. An earlier one skips it, and takes the call for a repetition.
- **Fix.** The command checks that the reply's node has the next generation, before it writes an identity.
- **Not changed.** With every node upgraded and the twice-replaced one dead, `--generation` waits for `upgrade finalize`, which waits for that node. The contract requires the 409, so its message now names the exits: another port, or the existing identity on an empty disk.
- **Test.** `IgnoredGenerationTest`, which failed before.
- **Cost.** None.
