package labeljoin.learning.learner.tree;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.model.Input;

/**
 * Fits tested trees: gradient boosting until no significant split remains. Every few trees search
 * all columns, and those in between only the columns that trees have used. It counts the work.
 */
public final class Booster {
  /** The cost of a row's gradient and margin update, in histogram updates. */
  static final int WORK_PER_ROW = 30;

  /** The columns that a tree may use. */
  public enum Scope {
    WITHOUT_TIME(2),
    ALL_COLUMNS(6),
    /** As a last resort a root halves a column, which finds an interaction without main effects. */
    HALVED_ROOTS(6);

    /** Every so many trees search all columns. */
    private final int fullSearchPeriod;

    Scope(int fullSearchPeriod) {
      this.fullSearchPeriod = fullSearchPeriod;
    }
  }

  private final Dataset dataset;
  private final TreeGrower grower;
  private final double[] gradients;
  private final double[] hessians;
  private final List<TreeNode> trees = new ArrayList<>();
  private final BitSet usedColumns = new BitSet();
  private LeafRefitter refitter;
  private boolean hasFinishedTrees;
  private long workCount;

  public Booster(List<Column> columns, Observations observations, TreeGrower.Options options) {
    dataset = new Dataset(columns, observations);
    grower = new TreeGrower(columns, observations.getCount(), options);
    gradients = new double[observations.getCount()];
    hessians = new double[gradients.length];
    refitter = new LeafRefitter(columns, observations);
  }

  /** Returns the work so far, in units of about a nanosecond. */
  public long getWorkCount() {
    return workCount + grower.getWorkCount();
  }

  /** See {@link TreeGrower#ignoreMissingValues}. */
  public void ignoreMissingValues() {
    grower.ignoreMissingValues();
  }

  /** Returns the number of trees since the last {@link #finishTrees}. */
  public int getTreeCount() {
    return trees.size();
  }

  /** Adds up to {@code maxCount} trees, and adds their values to the observations' margins. */
  public void addTrees(Scope scope, int maxCount) {
    int[] allColumns =
        IntStream.range(0, dataset.columns().size())
            .filter(
                index ->
                    scope != Scope.WITHOUT_TIME
                        || dataset.columns().get(index).input().kind() != Input.Kind.EVENT_TIME)
            .toArray();
    for (int index = 0; index < maxCount; index++) {
      dataset.observations().computeGradients(gradients, hessians);
      grower.setGradients(gradients, hessians);
      workCount += (long) WORK_PER_ROW * gradients.length;
      boolean searchesAll = index % scope.fullSearchPeriod == 0;
      TreeGrower.Subtree tree =
          grower.growTree(searchesAll ? allColumns : usedColumns.stream().toArray());
      if (tree.excessGain() <= 0 && !searchesAll) {
        tree = grower.growTree(allColumns);
      }
      if (tree.excessGain() <= 0 && scope == Scope.HALVED_ROOTS) {
        tree = grower.growHalvedTree(allColumns);
      }
      if (tree.excessGain() <= 0) {
        return;
      }
      // The first tree's splits are the most significant ones, whatever their gain.
      refitter.addTree(trees.isEmpty() && !hasFinishedTrees ? tree.root() : tree.strongSplits());
      trees.add(tree.root());
      tree.root().streamSplits().forEach(split -> usedColumns.set(split.columnIndex()));
      dataset.addTree(tree.root());
    }
  }

  /** Returns the trees since the last call, followed by those of the {@link LeafRefitter}. */
  public List<TreeNode> finishTrees() {
    List<TreeNode> finished = new ArrayList<>(trees);
    finished.addAll(refitter.fitTrees());
    workCount += (long) WORK_PER_ROW * gradients.length * refitter.getStepCount();
    hasFinishedTrees |= !trees.isEmpty();
    discardTrees();
    return finished;
  }

  /** Forgets the unfinished trees. The caller resets the margins. */
  public void discardTrees() {
    trees.clear();
    refitter = new LeafRefitter(dataset.columns(), dataset.observations());
  }
}
