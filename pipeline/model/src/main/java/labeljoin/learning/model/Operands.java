package labeljoin.learning.model;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntBiFunction;
import labeljoin.core.record.PredictionRecord;

/**
 * Turns a record into 32-bit operands, and each split into a 32-bit word that tests one of them
 * with the same few instructions, whatever its kind. Immutable.
 *
 * <p>A word is {@code rank << 18 | operandIndex << 5 | shift}. The split is true if the operand,
 * shifted left, exceeds the word.
 *
 * <ul>
 *   <li>For a threshold, the operand is the number of the input's thresholds up to the key, in the
 *       position of the rank. A second operand has the highest rank for a missing key.
 *   <li>For any other set of keys, the operand holds the results of 16 splits. The shift moves one
 *       to the top: 01 is true, and 11 is false.
 * </ul>
 */
final class Operands {
  private static final int SHIFT_BITS = 5;
  private static final int INDEX_BITS = 13;
  private static final int RANK_SHIFT = SHIFT_BITS + INDEX_BITS;
  private static final int MAX_RANK = Integer.MAX_VALUE >>> RANK_SHIFT;
  private static final int SETS_PER_OPERAND = Integer.SIZE / 2;

  /** Keeps the size of a group's table proportional to the number of its bounds. */
  private static final int MAX_SETS_PER_GROUP = 32 * SETS_PER_OPERAND;

  static final int MAX_COUNT = 1 << INDEX_BITS;

  /** Splits of one input, and the keys at which any of them changes. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Group(Input input, List<DecisionNode> splits, long[] bounds) {}

  /** The {@code width} operands of a group of sets, for each of its bounds. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SetTable(int group, int firstIndex, int width, int[] operands) {}

  /** The first operands are the ranks of the groups. */
  private final int groupCount;

  private final KeyReader keyReader;
  private final RankSearch search;
  private final SetTable[] setTables;

  /** Pairs of a group and its second operand. */
  private final int[] missingAboveIndexes;

  private final int count;

  private Operands(Builder builder) {
    groupCount = builder.groups.size();
    keyReader = new KeyReader(builder.groups.stream().map(Group::input).toList());
    search = new RankSearch(builder.groups.stream().map(Group::bounds).toList());
    setTables = builder.setTables.toArray(SetTable[]::new);
    missingAboveIndexes = builder.missingAboveIndexes.toIntArray();
    count = builder.operandCount;
  }

  /** Returns the number of operands. The words are valid only up to {@link #MAX_COUNT}. */
  int getCount() {
    return count;
  }

  /**
   * Returns 1 if the split {@code word} is true, and otherwise 0.
   *
   * @param operands its length is a power of two up to {@link #MAX_COUNT}
   */
  static int evaluateSplit(int word, int[] operands) {
    return (word - (operands[(word >>> SHIFT_BITS) & (operands.length - 1)] << word)) >>> 31;
  }

  /** Returns the index of the child that {@code split} takes when its word is true. */
  static int getChildIfTrue(DecisionNode split) {
    return isThresholdWithMissingAbove(split) ? 0 : 1;
  }

  /** Both arrays have at least {@link #getCount} elements, and {@code keys} is a buffer. */
  void computeOperands(PredictionRecord record, long[] keys, int[] operands) {
    computeRanks(record, keys, operands);
    for (SetTable table : setTables) {
      int start = operands[table.group] * table.width;
      System.arraycopy(table.operands, start, operands, table.firstIndex, table.width);
    }
    for (int group = 0; group < groupCount; group++) {
      operands[group] <<= RANK_SHIFT;
    }
    for (int pair = 0; pair < missingAboveIndexes.length; pair += 2) {
      int group = missingAboveIndexes[pair];
      operands[missingAboveIndexes[pair + 1]] =
          keys[group] == Input.MISSING ? MAX_RANK << RANK_SHIFT : operands[group];
    }
  }

  /**
   * Sets element i of {@code ranks} to the index of group i's last bound up to the record's key.
   */
  void computeRanks(PredictionRecord record, long[] keys, int[] ranks) {
    keyReader.readKeys(record, keys);
    search.findRanks(keys, ranks);
  }

  private static boolean isThresholdWithMissingAbove(DecisionNode split) {
    return split.rangeStarts.length == 3 && split.rangeStarts[1] == Input.MISSING + 1;
  }

  private static boolean isThreshold(DecisionNode split) {
    return split.rangeStarts.length == 2 || isThresholdWithMissingAbove(split);
  }

  /** Assigns the operands, and holds each split's word. */
  static final class Builder {
    private final List<Group> groups = new ArrayList<>();
    private final List<SetTable> setTables = new ArrayList<>();
    private final IntArrayList missingAboveIndexes = new IntArrayList();
    private final Object2IntMap<DecisionNode> words;
    private int operandCount;

    Builder(List<Input> inputs, Collection<DecisionNode> splits) {
      words = new Object2IntOpenHashMap<>(splits.size());
      List<List<DecisionNode>> splitsByInput = new ArrayList<>();
      inputs.forEach(_ -> splitsByInput.add(new ArrayList<>()));
      splits.forEach(split -> splitsByInput.get(split.inputIndex).add(split));
      for (int index = 0; index < inputs.size(); index++) {
        List<DecisionNode> ofInput = splitsByInput.get(index);
        addGroups(inputs.get(index), ofInput.stream().filter(Operands::isThreshold).toList());
        addGroups(inputs.get(index), ofInput.stream().filter(each -> !isThreshold(each)).toList());
      }
      groups.sort(Comparator.comparingInt(group -> -group.bounds.length));
      operandCount = groups.size();
      for (int index = 0; index < groups.size(); index++) {
        if (isThreshold(groups.get(index).splits.getFirst())) {
          encodeThresholds(index, groups.get(index));
        } else {
          encodeSets(index, groups.get(index));
        }
      }
    }

    int getWord(DecisionNode split) {
      return words.getInt(split);
    }

    /** Returns where each group starts among the bounds of all groups, and then their number. */
    int[] listBoundStarts() {
      int[] starts = new int[groups.size() + 1];
      for (int index = 0; index < groups.size(); index++) {
        starts[index + 1] = starts[index] + groups.get(index).bounds.length;
      }
      return starts;
    }

    /** Returns a function from a split and a range of it to that range's start among all bounds. */
    ToIntBiFunction<DecisionNode, Integer> indexBounds() {
      int[] starts = listBoundStarts();
      Object2IntMap<DecisionNode> groupsBySplit = new Object2IntOpenHashMap<>(words.size());
      for (int index = 0; index < groups.size(); index++) {
        for (DecisionNode split : groups.get(index).splits) {
          groupsBySplit.put(split, index);
        }
      }
      return (split, range) -> {
        int group = groupsBySplit.getInt(split);
        return starts[group]
            + Arrays.binarySearch(groups.get(group).bounds, split.rangeStarts[range]);
      };
    }

    Operands build() {
      return new Operands(this);
    }

    /** Adds splits that are all thresholds or all sets, and halves them while they are too many. */
    private void addGroups(Input input, List<DecisionNode> splits) {
      if (splits.isEmpty()) {
        return;
      }
      LongSet starts = new LongOpenHashSet();
      for (DecisionNode split : splits) {
        for (long start : split.rangeStarts) {
          starts.add(start);
        }
      }
      if (isThreshold(splits.getFirst())
          ? starts.size() - 1 > MAX_RANK
          : splits.size() > MAX_SETS_PER_GROUP) {
        addGroups(input, splits.subList(0, splits.size() / 2));
        addGroups(input, splits.subList(splits.size() / 2, splits.size()));
      } else {
        long[] bounds = starts.toLongArray();
        Arrays.sort(bounds);
        groups.add(new Group(input, splits, bounds));
      }
    }

    private void encodeThresholds(int groupIndex, Group group) {
      for (DecisionNode split : group.splits) {
        long threshold = split.rangeStarts[split.rangeStarts.length - 1];
        int rank = Arrays.binarySearch(group.bounds, threshold) - 1;
        int operandIndex = isThresholdWithMissingAbove(split) ? operandCount : groupIndex;
        words.put(split, rank << RANK_SHIFT | operandIndex << SHIFT_BITS);
      }
      if (group.splits.stream().anyMatch(Operands::isThresholdWithMissingAbove)) {
        missingAboveIndexes.add(groupIndex);
        missingAboveIndexes.add(operandCount++);
      }
    }

    private void encodeSets(int groupIndex, Group group) {
      int width = Math.ceilDiv(group.splits.size(), SETS_PER_OPERAND);
      // Every split is false for the first bound. The later rows start as the bits that flip there.
      int[] table = new int[group.bounds.length * width];
      for (int index = 0; index < group.splits.size(); index++) {
        DecisionNode split = group.splits.get(index);
        int offset = index / SETS_PER_OPERAND;
        int shift = 2 * (index % SETS_PER_OPERAND);
        words.put(split, (operandCount + offset) << SHIFT_BITS | shift);
        for (long start : split.rangeStarts) {
          table[Arrays.binarySearch(group.bounds, start) * width + offset] ^=
              Integer.MIN_VALUE >>> shift;
        }
      }
      Arrays.fill(table, 0, width, -1);
      for (int index = width; index < table.length; index++) {
        table[index] ^= table[index - width];
      }
      setTables.add(new SetTable(groupIndex, operandCount, width, table));
      operandCount += width;
    }
  }
}
