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
 * <p>The low 13 bits of a word are the index of its operand. The next 18 are its argument.
 *
 * <ul>
 *   <li>For a threshold, the argument is a rank, and the split is true if the operand exceeds it.
 *       The operand is the number of the input's thresholds up to the key. A second operand has the
 *       highest rank for a missing key.
 *   <li>For any other set of keys, the word is negative. The operand holds the results of 18
 *       splits, and the argument is the mask of one.
 * </ul>
 */
final class Operands {
  private static final int INDEX_BITS = 13;
  private static final int MAX_RANK = Integer.MAX_VALUE >>> INDEX_BITS;
  private static final int SETS_PER_OPERAND = Integer.SIZE - 1 - INDEX_BITS;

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

  int getGroupCount() {
    return groupCount;
  }

  static int getOperandIndex(int word) {
    return word & (MAX_COUNT - 1);
  }

  /** Returns 1 if the split {@code word} is true, and otherwise 0. */
  static int evaluateSplit(int word, int operand) {
    int thresholdMask = ~word >> 31;
    return ((word & thresholdMask) - (operand & (word | thresholdMask))) >>> 31;
  }

  /** Returns the index of the child that {@code split} takes when its word is true. */
  static int getChildIfTrue(DecisionNode split) {
    return isThresholdWithMissingAbove(split) ? 0 : 1;
  }

  /** Fills {@code lanes.operandTable}, with {@link #getCount} operands for each row. */
  void computeOperands(PredictionRecord[] records, Lanes lanes) {
    findRanks(records, lanes);
    int[] operands = lanes.operandTable;
    for (int row = 0; row < lanes.rowCount; row++) {
      int offset = row * count;
      for (int group = 0; group < groupCount; group++) {
        operands[offset + group] = getRank(lanes, group, row) << INDEX_BITS;
      }
      for (SetTable table : setTables) {
        int start = getRank(lanes, table.group, row) * table.width;
        System.arraycopy(table.operands, start, operands, offset + table.firstIndex, table.width);
      }
      for (int pair = 0; pair < missingAboveIndexes.length; pair += 2) {
        int operand = operands[offset + missingAboveIndexes[pair]];
        // Only a missing key has the rank 0 in such a group, and it wraps around.
        operands[offset + missingAboveIndexes[pair + 1]] =
            operand | ((operand - 1) >> 31 & MAX_RANK << INDEX_BITS);
      }
    }
  }

  void findRanks(PredictionRecord[] records, Lanes lanes) {
    keyReader.readKeys(records, lanes.rowCount, lanes.keys);
    search.findRanks(lanes);
  }

  /** After {@link #findRanks}, returns the index of the group's last bound up to the row's key. */
  int getRank(Lanes lanes, int group, int row) {
    return search.getRank(lanes, group, row);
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
        words.put(split, rank << INDEX_BITS | operandIndex);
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
        int mask = 1 << (INDEX_BITS + index % SETS_PER_OPERAND);
        words.put(split, Integer.MIN_VALUE | mask | (operandCount + offset));
        for (long start : split.rangeStarts) {
          table[Arrays.binarySearch(group.bounds, start) * width + offset] ^= mask;
        }
      }
      Arrays.fill(table, 0, width, 0);
      for (int index = width; index < table.length; index++) {
        table[index] ^= table[index - width];
      }
      setTables.add(new SetTable(groupIndex, operandCount, width, table));
      operandCount += width;
    }
  }
}
