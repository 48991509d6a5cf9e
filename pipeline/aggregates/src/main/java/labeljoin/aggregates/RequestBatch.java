package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.index.Answer;
import labeljoin.aggregates.index.Query;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;

/**
 * Divides requests by slot, and merges the copies' answers. If the epoch rises before the copies
 * have answered, it starts again, which counts nothing twice.
 */
final class RequestBatch implements Aggregates.Batch {
  /** The part of the batch that goes to one slot. */
  private static final class Part {
    final Slot slot;
    final boolean isRead;
    final ByteWriter requests = new ByteWriter(256);

    /** At the next answers, of the copy with more applied cuts first. Empty if there are none. */
    List<ByteReader> readers = List.of();

    Part(Slot slot, boolean isRead) {
      this.slot = slot;
      this.isRead = isRead;
    }

    void setAnswers(List<Answers> answers) {
      readers =
          answers.stream()
              .sorted((first, second) -> Long.compare(second.appliedCut(), first.appliedCut()))
              .map(item -> new ByteReader(item.content()))
              .toList();
    }

    boolean isAnswered() {
      return !readers.isEmpty();
    }
  }

  private record Read(Query query, Part part) {}

  /** {@code writes} are the request's parts for the next layout, without which it has no values. */
  private record Request(List<Read> reads, List<Part> writes) {
    boolean isWritten() {
      return writes.isEmpty() || writes.stream().allMatch(Part::isAnswered);
    }
  }

  private final BatchSender service;
  private final List<byte[]> encodedRecords = new ArrayList<>();
  private final Map<Long, Part> partsBySlotId = new TreeMap<>();
  private final List<Request> requests = new ArrayList<>();
  private Routing routing;
  private int nextIndex;

  RequestBatch(BatchSender service) {
    this.service = service;
    routing = service.getRouting();
  }

  @Override
  public void addRecord(PredictionRecord record, byte[] encoded) {
    encodedRecords.add(encoded);
    routeRecord(record);
  }

  private void routeRecord(PredictionRecord record) {
    long dedupeWindowMillis = service.context.getCluster().config().dedupeWindowMillis();
    Request request = new Request(new ArrayList<>(), new ArrayList<>());
    for (int index = 0; index < routing.targets().size(); index++) {
      Routing.Target target = routing.targets().get(index);
      boolean isRead = index == 0;
      for (Series series : target.allSeries()) {
        KeyRows change = series.createChange(record);
        if (change == null) {
          continue;
        }
        Slot slot = target.layout().findSlot(change.key());
        Part part = partsBySlotId.computeIfAbsent(slot.id(), _ -> new Part(slot, isRead));
        if (part.isRead != isRead) {
          // Both layouts have this slot.
          continue;
        }
        series.addPayment(change.rows(), record, record.eventTime, record.attempt, 0);
        change.encode(part.requests);
        if (isRead) {
          request.reads.add(new Read(new Query(series, change.rows(), dedupeWindowMillis), part));
        } else {
          request.writes.add(part);
        }
      }
    }
    requests.add(request);
  }

  @Override
  public CompletableFuture<Lease> send() {
    Lease lease = new Lease(service.context.getClock(), PlacementProtocol.LEASE_MILLIS);
    lease.renewFrom(lease.readStart());
    CompletableFuture<Lease> result = new CompletableFuture<>();
    service.loop.execute(() -> callSlots(() -> result.complete(lease)));
    return result;
  }

  private boolean isRoutingCurrent() {
    return routing.placement().epoch() == service.getRouting().placement().epoch();
  }

  private void callSlots(Runnable onDone) {
    if (!isRoutingCurrent()) {
      routing = service.getRouting();
      partsBySlotId.clear();
      requests.clear();
      PredictionRecord record = new PredictionRecord(service.state.getSchema());
      encodedRecords.forEach(encoded -> routeRecord(record.decode(encoded)));
    }
    CompletableFuture.allOf(
            partsBySlotId.values().stream()
                .map(
                    part ->
                        service
                            .callCopies(
                                routing, part.slot, part.isRead, part.requests.toByteArray())
                            .thenAccept(part::setAnswers))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> finishCalls(onDone));
  }

  private void finishCalls(Runnable onDone) {
    if (!partsBySlotId.values().stream().allMatch(Part::isAnswered) && !isRoutingCurrent()) {
      service.loop.execute(() -> callSlots(onDone));
      return;
    }
    int readCount = 0;
    int unansweredCount = 0;
    for (Request request : requests) {
      for (Read read : request.reads) {
        readCount++;
        unansweredCount += read.part.isAnswered() && request.isWritten() ? 0 : 1;
      }
    }
    service.countReads(readCount, unansweredCount);
    onDone.run();
  }

  @Override
  public void setNextValues(PredictionRecord record) {
    Request request = requests.get(nextIndex++);
    for (Read read : request.reads) {
      if (read.part.isAnswered()) {
        Answer newer = Answer.decode(read.part.readers.getFirst());
        Answer older = Answer.decode(read.part.readers.getLast());
        if (request.isWritten()) {
          read.query.series().setValues(record, Answer.mergeAnswers(read.query, newer, older));
        }
      }
    }
  }
}
