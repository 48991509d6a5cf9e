package labeljoin.aggregates;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.index.AnswerMerger;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.aggregate.RecentErasures;
import labeljoin.core.aggregate.RequestEncoder;
import labeljoin.core.aggregate.Series;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;
import org.jspecify.annotations.Nullable;

/**
 * Divides one thread's requests by slot, and merges the copies' answers. If the epoch rises before
 * the copies have answered, it starts again, which counts nothing twice.
 *
 * <p>The monitor orders {@link #stopWaiting} with the sender's use of the records and the answers.
 */
final class RequestBatch implements Aggregates.Batch {
  /** The requests that go to one slot. It is a section of a {@link AggregateProtocol.Batch}. */
  final class Section {
    final int slotIndex;
    private final ByteWriter writer = new ByteWriter(1024);
    private ByteReader requests = NO_BYTES;

    /** By shard, at the next answers. The newer copy has applied no fewer cuts. */
    private ByteReader[] newerAnswers = NO_ANSWERS;

    private ByteReader[] olderAnswers = NO_ANSWERS;
    private long newerCut;
    private long olderCut;
    private boolean isAnswered;

    Section(int slotIndex) {
      this.slotIndex = slotIndex;
    }

    byte[] finishRequests() {
      requests = new ByteReader(writer.toByteArray());
      return requests.getArray();
    }

    /** Takes two copies' answers, or none, of which this is the section {@code sectionIndex}. */
    void setAnswers(List<Answers> answers, int sectionIndex) {
      synchronized (RequestBatch.this) {
        isAnswered = !answers.isEmpty() && !isExpired;
        if (isAnswered && routing.isRead(slotIndex)) {
          int newerIndex = answers.get(1).appliedCut() > answers.get(0).appliedCut() ? 1 : 0;
          newerCut = answers.get(newerIndex).appliedCut();
          olderCut = answers.get(1 - newerIndex).appliedCut();
          newerAnswers = createReaders(answers.get(newerIndex), sectionIndex);
          olderAnswers = createReaders(answers.get(1 - newerIndex), sectionIndex);
        }
        if (--pendingSectionCount == 0) {
          finishCalls();
        }
      }
    }
  }

  private static final ByteReader NO_BYTES = new ByteReader(new byte[0]);
  private static final ByteReader[] NO_ANSWERS = {};

  private final BatchSender sender;
  private final List<PredictionRecord> records = new ArrayList<>();
  private final CompletableFuture<Lease> result = new CompletableFuture<>();
  private final Lease lease;
  private final @Nullable RecentErasures erasures;
  private final RequestEncoder encoder = new RequestEncoder();

  /** For each key of each request in turn: its section, and its position. */
  private final List<Section> keySections = new ArrayList<>();

  private final IntArrayList keyPositions = new IntArrayList();

  /** For each request, the index after its last key. Its reads precede its writes. */
  private final IntArrayList keyEnds = new IntArrayList();

  private final List<Section> sections = new ArrayList<>();
  private @Nullable Section[] sectionsBySlot;
  private Routing routing;
  private int pendingSectionCount;
  private int nextIndex;
  private boolean isExpired;

  RequestBatch(BatchSender sender) {
    this.sender = sender;
    erasures = sender.state.get(StateKeys.RECENT_ERASURES);
    lease = new Lease(sender.context.getClock(), PlacementProtocol.LEASE_MILLIS);
    routing = sender.getRouting();
    sectionsBySlot = new Section[routing.slots().size()];
  }

  @Override
  public void addRecord(PredictionRecord record) {
    records.add(record);
    routeRecord(record);
  }

  /** A write of an erased id goes to no copy, and so gets no values. */
  private void routeRecord(PredictionRecord record) {
    boolean isErased =
        erasures != null
            && erasures.containsHash(
                sender.idHasher.hash(record.requestId, 0, record.requestIdLength));
    for (int index = 0; index < routing.targets().size() && !isErased; index++) {
      Routing.Target target = routing.targets().get(index);
      for (Series series : target.allSeries()) {
        long position = encoder.prepareRequest(series, record);
        if (position < 0) {
          continue;
        }
        int slotIndex = target.findSlotIndex(position);
        // A slot that both layouts have gets the request once.
        if (index == 0 || !routing.isRead(slotIndex)) {
          Section section = getSection(slotIndex);
          encoder.writeRequest(section.writer);
          keySections.add(section);
          keyPositions.add((int) position);
        }
      }
    }
    keyEnds.add(keySections.size());
  }

  private Section getSection(int slotIndex) {
    Section section = sectionsBySlot[slotIndex];
    if (section == null) {
      section = new Section(slotIndex);
      sectionsBySlot[slotIndex] = section;
      sections.add(section);
    }
    return section;
  }

  @Override
  public CompletableFuture<Lease> submit() {
    lease.renewFrom(lease.readStart());
    sender.queueBatch(this);
    return result;
  }

  @Override
  public synchronized Lease stopWaiting() {
    isExpired = true;
    return lease;
  }

  /** Returns the sections under {@code current}. The sender sets the answers of each. */
  synchronized List<Section> startCalls(Routing current) {
    if (isExpired) {
      finishCalls();
      return List.of();
    }
    if (routing.placement().epoch() != current.placement().epoch()) {
      routing = current;
      sectionsBySlot = new Section[routing.slots().size()];
      sections.clear();
      keySections.clear();
      keyPositions.clear();
      keyEnds.clear();
      records.forEach(this::routeRecord);
    }
    pendingSectionCount = sections.size();
    if (sections.isEmpty()) {
      finishCalls();
    }
    return sections;
  }

  private void finishCalls() {
    int readCount = 0;
    int unansweredCount = 0;
    for (int request = 0, key = 0; request < keyEnds.size(); request++) {
      boolean isWritten = isWritten(request);
      for (; key < keyEnds.getInt(request); key++) {
        Section section = keySections.get(key);
        if (routing.isRead(section.slotIndex)) {
          readCount++;
          unansweredCount += section.isAnswered && isWritten ? 0 : 1;
        }
      }
    }
    if (!isExpired
        && routing.placement().epoch() != sender.getRouting().placement().epoch()
        && !sections.stream().allMatch(section -> section.isAnswered)) {
      sender.queueBatch(this);
      sender.scheduleRound();
    } else {
      sender.countReads(readCount, unansweredCount);
      result.complete(lease);
    }
  }

  private int getFirstKey(int request) {
    return request == 0 ? 0 : keyEnds.getInt(request - 1);
  }

  /**
   * Returns whether the next layout, if any, has stored the request. It has no values otherwise.
   */
  private boolean isWritten(int request) {
    for (int key = getFirstKey(request); key < keyEnds.getInt(request); key++) {
      Section section = keySections.get(key);
      if (!section.isAnswered && !routing.isRead(section.slotIndex)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void setNextValues(PredictionRecord record) {
    int request = nextIndex++;
    boolean isWritten = isWritten(request);
    for (int key = getFirstKey(request); key < keyEnds.getInt(request); key++) {
      Section section = keySections.get(key);
      if (section.newerAnswers.length > 0) {
        long position = Integer.toUnsignedLong(keyPositions.getInt(key));
        ByteReader newer = selectReader(section.newerAnswers, position);
        ByteReader older = selectReader(section.olderAnswers, position);
        AnswerMerger merger = routing.mergers().get();
        if (isWritten) {
          merger.setNextValues(
              record, section.requests, newer, older, section.newerCut, section.olderCut);
        } else {
          merger.mergeNext(section.requests, newer, older, section.newerCut, section.olderCut);
        }
      }
    }
  }

  private static ByteReader selectReader(ByteReader[] readersByShard, long position) {
    return readersByShard[AggregateProtocol.getShardIndex(position, readersByShard.length)];
  }

  private static ByteReader[] createReaders(Answers answers, int sectionIndex) {
    ByteReader[] readers = new ByteReader[answers.shardCount()];
    int firstIndex = sectionIndex * readers.length;
    Arrays.setAll(readers, shard -> new ByteReader(answers.contents().get(firstIndex + shard)));
    return readers;
  }
}
