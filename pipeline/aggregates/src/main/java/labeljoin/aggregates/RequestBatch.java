package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.index.Answer;
import labeljoin.aggregates.index.Query;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;

/** Divides requests by slot, and merges the copies' answers. */
final class RequestBatch implements Aggregates.Batch {
  /** The part of the batch that goes to one slot. */
  private static final class Part {
    final ByteWriter requests = new ByteWriter(256);

    /** At the next answers, of the copy with more applied cuts first. Empty if there are none. */
    List<ByteReader> readers = List.of();

    void setAnswers(List<Answers> answers) {
      readers =
          answers.stream()
              .sorted((first, second) -> Long.compare(second.appliedCut(), first.appliedCut()))
              .map(item -> new ByteReader(item.answers()))
              .toList();
    }
  }

  private record Read(Query query, Part part) {}

  private final BatchSender service;
  private final Map<Integer, Part> partsBySlotIndex = new TreeMap<>();
  private final List<List<Read>> readsByRequest = new ArrayList<>();
  private int nextIndex;

  RequestBatch(BatchSender service) {
    this.service = service;
  }

  @Override
  public void addRecord(PredictionRecord record) {
    long dedupeWindowMillis = service.context.getCluster().config().dedupeWindowMillis();
    List<Read> reads = new ArrayList<>(service.allSeries.size());
    for (Series series : service.allSeries) {
      KeyRows request = series.createChange(record);
      if (request != null) {
        series.addPayment(request.rows(), record, record.eventTime, record.attempt, 0);
        Part part =
            partsBySlotIndex.computeIfAbsent(service.findSlotIndex(request.key()), _ -> new Part());
        request.encode(part.requests);
        reads.add(new Read(new Query(series, request.rows(), dedupeWindowMillis), part));
      }
    }
    readsByRequest.add(reads);
  }

  @Override
  public CompletableFuture<Lease> send() {
    Lease lease = new Lease(service.context.getClock(), AggregateProtocol.LEASE_MILLIS);
    lease.renewFrom(lease.readStart());
    return service.loop.submit(this::callSlots).thenCompose(calls -> calls).thenApply(_ -> lease);
  }

  private CompletableFuture<?> callSlots() {
    return CompletableFuture.allOf(
        partsBySlotIndex.entrySet().stream()
            .map(
                entry ->
                    service
                        .callCopies(entry.getKey(), entry.getValue().requests.toByteArray())
                        .thenAccept(entry.getValue()::setAnswers))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void setNextValues(PredictionRecord record) {
    List<Read> reads = readsByRequest.get(nextIndex++);
    int unansweredCount = 0;
    for (Read read : reads) {
      List<ByteReader> readers = read.part.readers;
      if (readers.isEmpty()) {
        unansweredCount++;
      } else {
        Answer newer = Answer.decode(readers.getFirst());
        Answer older = Answer.decode(readers.getLast());
        read.query.series().setValues(record, Answer.mergeAnswers(read.query, newer, older));
      }
    }
    service.countReads(reads.size(), unansweredCount);
  }
}
