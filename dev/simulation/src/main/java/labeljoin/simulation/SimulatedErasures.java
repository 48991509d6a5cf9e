package labeljoin.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.format.ByteReader;
import labeljoin.core.join.Example;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.Shard;
import labeljoin.core.model.Manifest;
import labeljoin.core.record.Alias;
import labeljoin.core.record.IdHasher;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.NodeServices;
import labeljoin.node.api.LabelService;
import labeljoin.node.api.ReadService;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestExamples;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;

/**
 * A second client, whose cardholders pay, get labels and aliases, and are then erased or kept. Each
 * has a merchant of their own, so that its aggregates count no other payment. A failure names the
 * invariant ERASURE.
 */
final class SimulatedErasures {
  private static final int CARDHOLDER_COUNT = 12;
  private static final int MAX_START_MILLIS = 16_000;
  private static final int MAX_CALL_GAP_MILLIS = 1500;
  private static final long TIMEOUT_MILLIS = 2000;
  private static final long RETRY_DELAY_MILLIS = 100;
  private static final String PREFIX = "holder-";

  private enum Selector {
    NONE,
    FEATURE,
    REQUEST_IDS
  }

  private record Cardholder(String name, List<String> requestIds, Selector selector) {
    String getProbeId() {
      return "probe-of-" + name;
    }
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final List<Cardholder> cardholders = new ArrayList<>();

  /** The examples that a read had shown before their erasure, as request id and window. */
  private final Set<String> shownKeys = new HashSet<>();

  private final Map<String, Long> firstEventTimes = new HashMap<>();

  /** The ids that had expired before their job, by {@link #checkExpired}. They get no tombstone. */
  private final Set<String> expiredIds = new HashSet<>();

  private int unfinishedCount = CARDHOLDER_COUNT;

  SimulatedErasures(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    random = simulator.getRandom().split();
    for (int index = 0; index < CARDHOLDER_COUNT; index++) {
      String name = PREFIX + index + "-";
      var cardholder =
          new Cardholder(
              name,
              IntStream.range(0, random.nextInt(1, 6)).mapToObj(number -> name + number).toList(),
              Selector.values()[index % Selector.values().length]);
      cardholders.add(cardholder);
      simulator.scheduleMillis(random.nextInt(MAX_START_MILLIS), () -> runCardholder(cardholder));
    }
  }

  /** Returns whether {@code requestId} is one of this client's. */
  static boolean ownsRequestId(String requestId) {
    return requestId.contains(PREFIX);
  }

  boolean isDone() {
    return unfinishedCount == 0;
  }

  /** Checks the reads after the run. With {@code expires}, a prediction may be absent anyway. */
  void checkFinalState(boolean expires) {
    SimulatedReader reader = new SimulatedReader(cluster);
    long cut = reader.flush();
    List<Example> changes =
        expires
            ? List.of()
            : cluster.callUntilAvailable(
                scorer ->
                    readExamples(
                        scorer.reads().readExampleChanges(0, cut, null, Shard.ALL, true, false)));
    List<String> deletedKeys =
        changes.stream()
            .filter(change -> change.revision() == Example.DELETED_REVISION)
            .map(SimulatedErasures::formatKey)
            .toList();
    check(
        expires || deletedKeys.containsAll(shownKeys), "the feed lacks a deletion of " + shownKeys);
    check(
        deletedKeys.size() == Set.copyOf(deletedKeys).size(),
        "a deletion is repeated: " + deletedKeys);
    for (Example change : changes) {
      boolean erased =
          cardholders.stream()
              .anyMatch(
                  cardholder ->
                      cardholder.selector != Selector.NONE
                          && cardholder.requestIds.contains(getRequestId(change)));
      check(
          erased == (change.revision() == Example.DELETED_REVISION),
          "the feed has revision " + change.revision() + " of " + formatKey(change));
    }
    for (Manifest manifest : expires ? List.<Manifest>of() : readManifests()) {
      for (int window = 0; window < manifest.windows().size() && manifest.cut() <= cut; window++) {
        checkManifestCounts(manifest, window, changes);
      }
    }
    for (Cardholder cardholder : cardholders) {
      for (String requestId : cardholder.requestIds) {
        Prediction prediction = reader.getPrediction(requestId);
        check(
            cardholder.selector == Selector.NONE
                ? expires || (!prediction.records().isEmpty() && !prediction.labels().isEmpty())
                : expiredIds.contains(requestId) || prediction.equals(Prediction.NOT_FOUND),
            requestId + " of " + cardholder + " is " + prediction);
      }
      for (ServedRecord probe : reader.getPrediction(cardholder.getProbeId()).records()) {
        for (String aggregate : List.of("merchant_count", "merchant_frauds")) {
          check(
              probe.derivedFeatures().getOrDefault(aggregate, 0).longValue() == 0,
              aggregate + " counts erased predictions in " + probe);
        }
      }
    }
    List<LabelEvent> heldEvents =
        cluster.callUntilAvailable(
            scorer ->
                scorer
                    .reads()
                    .readHeldLabels(null)
                    .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages())));
    check(
        heldEvents.stream().noneMatch(event -> ownsRequestId(event.requestId())),
        "labels are held: " + heldEvents);
  }

  private List<Manifest> readManifests() {
    return cluster.callUntilAvailable(
        scorer -> SimulatedCluster.readAll(scorer.services().models().readManifests(0)));
  }

  private void runCardholder(Cardholder cardholder) {
    CompletableFuture<?> written = writePayments(cardholder);
    CompletableFuture<?> finished =
        cardholder.selector == Selector.NONE
            ? written
            : written.thenCompose(_ -> eraseAndCheck(cardholder));
    finished.whenComplete(
        (_, failure) ->
            simulator.scheduleMillis(
                0,
                () -> {
                  if (failure != null) {
                    throw new AssertionError(
                        "ERASURE: " + ServiceException.unwrap(failure).getMessage(), failure);
                  }
                  unfinishedCount--;
                }));
  }

  private CompletableFuture<?> eraseAndCheck(Cardholder cardholder) {
    return send(scorer -> scorer.reads().flush())
        .thenCompose(
            earlierCut ->
                readKeys(cardholder, earlierCut.number())
                    .thenAccept(shownKeys::addAll)
                    .thenCompose(
                        _ ->
                            send(
                                scorer ->
                                    callController(
                                        scorer,
                                        ErasureProtocol.START,
                                        createSelection(scorer, cardholder))))
                    .thenCompose(this::awaitJob)
                    .thenCompose(
                        status ->
                            CompletableFuture.allOf(
                                checkMatchedIds(cardholder, status.result().matchedIds()),
                                sendPayment(
                                    cardholder,
                                    cardholder.getProbeId(),
                                    simulator.getEventTime(),
                                    0,
                                    Map.of()),
                                readKeys(cardholder, earlierCut.number())
                                    .thenAccept(
                                        keys ->
                                            check(
                                                keys.isEmpty(),
                                                "cut "
                                                    + earlierCut.number()
                                                    + " still has "
                                                    + keys)))))
        .thenCompose(_ -> writePayments(cardholder));
  }

  /** A job may omit only a prediction that a later cut has expired, and that no look-up shows. */
  private CompletableFuture<?> checkMatchedIds(Cardholder cardholder, List<String> matchedIds) {
    check(cardholder.requestIds.containsAll(matchedIds), "the job matched " + matchedIds);
    if (cardholder.selector != Selector.FEATURE || matchedIds.containsAll(cardholder.requestIds)) {
      return CompletableFuture.allOf();
    }
    CompletableFuture<CutSummary> laterCut = new CompletableFuture<>();
    sendAttempt(scorer -> scorer.reads().flush(), laterCut);
    return CompletableFuture.allOf(
        cardholder.requestIds.stream()
            .filter(requestId -> !matchedIds.contains(requestId))
            .map(requestId -> laterCut.thenCompose(cut -> checkExpired(requestId, cut)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> checkExpired(String requestId, CutSummary cut) {
    check(
        Objects.requireNonNull(firstEventTimes.get(requestId)) < cut.getExpiryTime(),
        "the job missed " + requestId + ", which is live in cut " + cut.number());
    expiredIds.add(requestId);
    CompletableFuture<JoinReader.History> history = new CompletableFuture<>();
    sendAttempt(
        scorer -> scorer.reads().readHistory(requestId, JoinReader.MAX_HISTORY_BYTES), history);
    return history
        .thenAccept(
            found -> check(found.records().isEmpty(), "the job missed a record of " + requestId))
        .exceptionallyCompose(
            failure ->
                hasCode(failure, ErrorCode.NOT_FOUND)
                    ? CompletableFuture.allOf()
                    : CompletableFuture.failedFuture(failure));
  }

  /**
   * A manifest counts erased examples too. The feed has only their deletions, so one counts for
   * certain from its deletion's cut on, and may have been positive.
   */
  private static void checkManifestCounts(Manifest manifest, int window, List<Example> changes) {
    Map<String, Integer> labelsByKey = new HashMap<>();
    long deletedCount = 0;
    long laterDeletedCount = 0;
    for (Example change : changes) {
      if (change.windowIndex() != window) {
        continue;
      }
      if (change.revision() == Example.DELETED_REVISION) {
        deletedCount++;
        laterDeletedCount += change.cut() > manifest.cut() ? 1 : 0;
      } else if (change.cut() <= manifest.cut()) {
        labelsByKey.put(formatKey(change) + "/" + change.eventTime(), change.outcome().label());
      }
    }
    Manifest.WindowSummary counts = manifest.windows().get(window);
    long erasedCount = counts.exampleCount() - labelsByKey.size();
    long erasedPositiveCount =
        counts.positiveCount() - Collections.frequency(labelsByKey.values(), 1);
    check(
        erasedCount >= deletedCount - laterDeletedCount
            && erasedCount <= deletedCount
            && erasedPositiveCount >= 0
            && erasedPositiveCount <= erasedCount,
        "version %d counts %d erased examples and %d positives in window %d, but the feed has %d deletions, %d of them later"
            .formatted(
                manifest.version(),
                erasedCount,
                erasedPositiveCount,
                window,
                deletedCount,
                laterDeletedCount));
  }

  /** The feature's value may be only in a record that no example carries. */
  private CompletableFuture<?> writePayments(Cardholder cardholder) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (String requestId : cardholder.requestIds) {
      long eventTime = simulator.getEventTime() - random.nextLong(2 * 3_600_000);
      firstEventTimes.putIfAbsent(requestId, eventTime);
      calls.add(
          sendPayment(cardholder, requestId, eventTime, 0, Map.of("country", cardholder.name)));
      if (random.nextBoolean()) {
        calls.add(sendPayment(cardholder, requestId, eventTime + random.nextInt(2), 1, Map.of()));
      }
      Alias alias = new Alias("charge-of-" + requestId, requestId);
      boolean aliased = random.nextBoolean();
      var label =
          new LabelService.Label(
              aliased ? alias.name() : requestId,
              simulator.getEventTime(),
              LabelValue.FRAUD,
              0,
              aliased,
              null,
              null,
              false);
      calls.add(
          send(
              scorer ->
                  scorer
                      .labels()
                      .append(new LabelService.Batch("customer", 0, List.of(label), Times.NONE))));
      calls.add(
          send(
              scorer ->
                  scorer
                      .labels()
                      .appendAliases(new LabelService.AliasBatch(List.of(alias), Times.NONE))));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> sendPayment(
      Cardholder cardholder,
      String requestId,
      long eventTime,
      int attempt,
      Map<String, Object> features) {
    var request = new ScoreRequest(requestId, eventTime, cardholder.name, features, attempt);
    return send(scorer -> scorer.batchScorer().score(cluster.getTypes().toRecord(request)));
  }

  private static ErasureProtocol.Selection createSelection(
      SimulatedScorer scorer, Cardholder cardholder) {
    NodeServices services = scorer.services();
    IdHasher hasher = new IdHasher(services.context().getCluster().idHashKey());
    return cardholder.selector == Selector.FEATURE
        ? ErasureProtocol.Selection.ofFeature(
            FeatureMatch.parse(services.state().getSchema(), hasher, "country", cardholder.name))
        : new ErasureProtocol.Selection(null, cardholder.requestIds);
  }

  private CompletableFuture<ErasureProtocol.Status> awaitJob(ErasureProtocol.Status status) {
    check(status.state() != ErasureProtocol.State.REFUSED, "the job was refused: " + status);
    if (status.state() == ErasureProtocol.State.DONE) {
      return CompletableFuture.completedFuture(status);
    }
    CompletableFuture<ErasureProtocol.Status> next = new CompletableFuture<>();
    simulator.scheduleMillis(
        RETRY_DELAY_MILLIS,
        () ->
            sendAttempt(
                scorer ->
                    callController(
                        scorer,
                        ErasureProtocol.GET_STATUS,
                        new ErasureProtocol.JobId(status.jobId())),
                next));
    return next.thenCompose(this::awaitJob);
  }

  private static <Q, R> CompletableFuture<R> callController(
      SimulatedScorer scorer, Endpoint<Q, R> endpoint, Q request) {
    return scorer
        .services()
        .state()
        .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop());
  }

  /** Returns the cardholder's examples of the shortest window; none if {@code cut} has expired. */
  private CompletableFuture<List<String>> readKeys(Cardholder cardholder, long cut) {
    var filter =
        new ReadService.ExampleFilter("1h", cut, Long.MIN_VALUE, Long.MAX_VALUE, Shard.ALL);
    return send(scorer -> readExamples(scorer.reads().readExamples(filter, true)))
        .exceptionallyCompose(
            failure ->
                hasCode(failure, ErrorCode.EXPIRED)
                    ? CompletableFuture.completedFuture(List.of())
                    : CompletableFuture.failedFuture(failure))
        .thenApply(
            examples ->
                examples.stream()
                    .filter(example -> cardholder.requestIds.contains(getRequestId(example)))
                    .map(SimulatedErasures::formatKey)
                    .toList());
  }

  private static CompletableFuture<List<Example>> readExamples(
      CompletableFuture<ReadService.Snapshot<ExampleColumns>> opened) {
    return opened
        .thenCompose(snapshot -> SimulatedCluster.readAll(snapshot.pages()))
        .thenApply(
            batches ->
                batches.stream()
                    .flatMap(batch -> TestExamples.decodeExamples(batch).stream())
                    .toList());
  }

  private static String getRequestId(Example example) {
    return LabelEvent.readId(new ByteReader(example.record()));
  }

  private static String formatKey(Example example) {
    return getRequestId(example) + "/" + example.windowIndex();
  }

  /** Calls random scorers, after a random delay, until one gives an answer other than 503. */
  private <T> CompletableFuture<T> send(Function<SimulatedScorer, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    simulator.scheduleMillis(
        random.nextBoolean() ? 0 : random.nextInt(MAX_CALL_GAP_MILLIS),
        () -> sendAttempt(operation, result));
    return result;
  }

  private <T> void sendAttempt(
      Function<SimulatedScorer, CompletableFuture<T>> operation, CompletableFuture<T> result) {
    cluster
        .call(cluster.chooseScorer(), TIMEOUT_MILLIS, operation)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                result.complete(value);
              } else if (hasCode(failure, ErrorCode.UNAVAILABLE)) {
                simulator.scheduleMillis(RETRY_DELAY_MILLIS, () -> sendAttempt(operation, result));
              } else {
                result.completeExceptionally(failure);
              }
            });
  }

  private static boolean hasCode(Throwable failure, ErrorCode code) {
    return ServiceException.unwrap(failure) instanceof ServiceException cause
        && cause.getCode() == code;
  }

  private static void check(boolean condition, String violation) {
    if (!condition) {
      throw new AssertionError("ERASURE: " + violation);
    }
  }
}
