package labeljoin.learning.model;

import java.util.Arrays;
import java.util.List;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.model.Model;

/**
 * Converts between artifact bytes and models. Thread-safe. Damaged bytes throw {@link
 * CorruptDataException}.
 */
public final class Artifacts {
  private static final Envelope ENVELOPE = new Envelope("LJMD", 2, 1);

  /** It names the merchant tables by SHA-256, so that the artifact's own hash covers them. */
  private record Content(List<String> tableHashes, Forest forest) {}

  private Artifacts() {}

  /** Returns the artifact of version 0. It names no table, so its derived features are missing. */
  public static byte[] createPrior() {
    return encode(Forest.createPrior(), List.of());
  }

  public static byte[] encode(Forest forest, List<String> tableHashes) {
    return ENVELOPE.encode(new Content(tableHashes, forest));
  }

  /** Returns an artifact whose log-odds are those of {@code artifact} plus {@code shift}. */
  public static byte[] shiftMargin(byte[] artifact, float shift) {
    Content content = ENVELOPE.decode(artifact, Content.class);
    Forest forest = content.forest();
    int leaf = forest.values().length;
    // A last tree of one leaf, since a change of the intercept would miss the additive leaves.
    int[] roots = Arrays.copyOf(forest.roots(), forest.roots().length + 1);
    roots[forest.roots().length] = leaf;
    int[] inputIndexes = Arrays.copyOf(forest.inputIndexes(), leaf + 1);
    inputIndexes[leaf] = Forest.LEAF;
    float[] values = Arrays.copyOf(forest.values(), leaf + 1);
    values[leaf] = shift;
    float[] weights = forest.weights();
    if (weights != null) {
      weights = Arrays.copyOf(weights, leaf + 1);
      weights[leaf] = 1;
    }
    Forest shifted =
        new Forest(
            forest.intercept(),
            forest.inputs(),
            roots,
            inputIndexes,
            Arrays.copyOf(forest.lowKeys(), leaf + 1),
            Arrays.copyOf(forest.highKeys(), leaf + 1),
            Arrays.copyOf(forest.children(), leaf + 1),
            values,
            weights);
    return encode(shifted, content.tableHashes());
  }

  /** Returns the inputs that the artifact's trees read. */
  public static List<Input> listInputs(byte[] artifact) {
    return readForest(artifact).inputs();
  }

  public static Forest readForest(byte[] artifact) {
    return ENVELOPE.decode(artifact, Content.class).forest();
  }

  /**
   * Loads a model.
   *
   * @param tables those of the version, in its order; or empty, if only {@link Model#score} will be
   *     called
   */
  public static Model load(byte[] artifact, List<MerchantTable> tables) {
    Forest forest = readForest(artifact);
    if (forest == null || !forest.isFinite()) {
      throw new CorruptDataException("the artifact has no forest with finite values");
    }
    return new ForestModel(forest, tables);
  }

  /** Returns a model that shares the forest of {@code loaded}, a result of {@link #load}. */
  public static Model replaceTables(Model loaded, List<MerchantTable> tables) {
    return ((ForestModel) loaded).withTables(tables);
  }
}
