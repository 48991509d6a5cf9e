# Imported models and pins

**Problem.** An adoption review found that no team would give its payments to an unknown learner, and that `pause` was the only way to keep a model, which also stopped training.

**Splits.** A `Forest` node tests one range of keys. Each library has its own rule: XGBoost rounds to float32 and tests `<`; LightGBM tests `<=` on doubles, has three
kinds of missing value, and reads tiny values as zero. We keep the rule as a predicate, and find by bisection the keys at which it changes. That is exact for every feature type, with no
case for each pair of library and type.

| Option for a set of k categories | Cost | Chosen |
|---|---|---|
| A chain of equality tests | Depth k, and serving descends all trees level by level | No |
| A `RiskTable` input for each split | One node, but a hash and a table search for each split of the model on every request | No |
| A new kind of node with a bit set | The fastest, but a new artifact format and a branch in the scoring loop | No |
| A binary search over ranges, with shared subtrees | Depth about log2(k) + 1, and up to 4k nodes | Yes |

Only the last was built, and it now searches [codes](candidates.md#categories) and not hashes; the others' costs are estimates. Its errors are [below](#accuracy-on-release-030).

**Pins.** The contract says that the highest effective version scores a request. Publishing candidates as versions that do not serve would break that, so a pin is a flag
beside `paused` that stops publishing and not rounds. The learner's newest model is a [candidate](candidates.md) meanwhile. An import pins, since otherwise the next round would replace it.

**Wrong guesses.** We expected every XGBoost model to hold its category names: those before 3.1 do not. An earlier revision of its Python source counts a name's length in characters and stores
bytes, which would corrupt names beyond ASCII. They are accepted only from 3.4.2 on, which we tested. That release also writes a DART model as `gbtree`, with `weight_drop`.

**Float32 features.** A LightGBM model of float64 amounts has thresholds one double above an amount, such as 12.34. The float32 of that amount is often on the other side: a tester,
which is a model, found 11 of 219 such amounts scored differently. Reading every float32 as its decimal would break models that were trained on float32 values, and a warning fixes nothing.
So only a threshold that is itself a float32's shortest decimal moves, to put that float32 on the decimal's side. Values with more digits than a float32 holds still need `float64`.

## Accuracy on release 0.3.0

The table gives the largest difference from the library's own probability, for 500 trees of depth 6 on 100,000 generated rows. The rows have missing values and categories, and
half of their numbers are on or next to a threshold. XGBoost sums its leaves in float32, so its difference grows with the number of trees.

| Library | Models | Largest difference |
|---|---|---|
| XGBoost 3.4.2 | 2 | 7.5e-7 |
| XGBoost 2.1.4 | 1 | 8.5e-7 |
| LightGBM 4.7.0 | 3 | 4.4e-8 |

```sh
python pipeline/model/src/test/fixtures/make_imported_models.py "$directory" 100000 500 6
bin/mvn -pl :labeljoin-model -am test -Dtest='ImportedModelTest#scores*' -Dlabeljoin.imported="$directory"
```

## The rules of release 0.4.0

- A LightGBM file does not name its `category` columns, so they must be exactly its categorical features. A file that contradicts this, or is ambiguous, is refused.
  A `category` column of numbers can be ambiguous beside a small count, a constant feature, or a flag that is not `bool`. Use strings as its categories, or a plain integer column.
  The cluster's types resolve other cases, so add the features that no tree uses too.
- An XGBoost model whose `best_iteration` is not its last is refused, since the library's two interfaces score it differently. Save a slice of it.
- A file has at most 16 MiB, a tree 200 levels, and the compiled model 2,000,000 nodes. The scorer that imports or promotes it needs 180 bytes of heap for each node, and 100 for each node of the last hour's models. Give all scorers the same heap. A categorical split takes up to four nodes for each category that it lists.

An imported version's manifest has `cut` 0, windows without a frontier or examples, and the notes `imported_from` and `source_sha256`. It bypasses the gate, and cannot be
reproduced. One that reads merchant features has the cut and windows of its tables.

- A pin and a pause are independent, so a pin that is still running publishes after a pause too. A rollback during a pin moves the pin to its new version.
- A feature that the pinned model reads is retired only with `--immediately`, and is then missing for it too.
- The pin is set before the version is published. After a 503 the previous version may be pinned: run the command again.
