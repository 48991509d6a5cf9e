package labeljoin.connectors.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import labeljoin.api.v1.Discovery;
import labeljoin.connectors.kafka.ConfirmedLeaders.Leadership;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives watermarks from a promise of the producers: each label is in its partition at most {@code
 * maxLateness} after its label time.
 *
 * <p>A probe reads the cluster clock, T, and then asks the partition's {@link ConfirmedLeaders
 * confirmed leader} for its end offset. Every label up to T - maxLateness lies before that offset,
 * so that is the watermark once the connector has passed the offset. An idle partition is passed at
 * once. One without such a leader, or with a backlog or an open transaction, is not, and its
 * watermark stays. Probes run on their own thread, so that a silent broker delays no label.
 */
final class LatenessWatermarks implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LatenessWatermarks.class);
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  /** In an ordinary change of leader, the brokers disagree for a moment only. */
  private static final int MAX_DEPOSED_PROBE_COUNT = 4;

  /** {@code partitionCount} is the topic's, as of the probe. */
  record Probe(long watermark, long endOffset, int partitionCount, int leaderEpoch) {}

  private final TopicWatcher topic;
  private final LabelTarget target;
  private final long maxLatenessMillis;
  private final BrokerCalls calls;
  private final Map<Integer, Probe> probes = new ConcurrentHashMap<>();
  private final CountDownLatch closed = new CountDownLatch(1);

  /** The brokers that the last probe's answers listed, by id. */
  private Map<Integer, Node> brokers = Map.of();

  private int deposedProbeCount;
  private volatile List<Node> currentBrokers = List.of();

  LatenessWatermarks(
      TopicWatcher topic,
      Map<String, Object> kafkaProperties,
      LabelTarget target,
      long maxLatenessMillis) {
    this.topic = topic;
    this.target = target;
    this.maxLatenessMillis = maxLatenessMillis;
    calls = new BrokerCalls(kafkaProperties);
  }

  void start() {
    Thread.ofPlatform().name("lateness-probes").daemon().start(this::runProbes);
  }

  /** Returns a new probe, or null, given that every message before {@code position} is durable. */
  @Nullable Probe takeProbe(int partition, long position) {
    Probe probe = probes.get(partition);
    return probe != null && position >= probe.endOffset && probes.remove(partition, probe)
        ? probe
        : null;
  }

  /**
   * Returns the brokers to start new Kafka clients from, or none unless a deposed leader keeps
   * answering. A client that takes its metadata from such a broker would never find the successor.
   */
  List<Node> getCurrentBrokers() {
    return currentBrokers;
  }

  @Override
  public void close() {
    closed.countDown();
  }

  private void runProbes() {
    try (calls) {
      do {
        try {
          probePartitions();
        } catch (CompletionException | KafkaException e) {
          LOG.warn("a probe failed, so the watermarks stand still: {}", e.getMessage());
        }
      } while (!closed.await(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void probePartitions() {
    Discovery cluster = target.getDiscovery().join();
    if (cluster.getClockUnconfirmed()) {
      return;
    }
    // This machine's clock is a second opinion, in case every clock of the cluster is fast.
    long time =
        cluster.getUsesWallClock()
            ? Math.min(cluster.getNowMs(), System.currentTimeMillis())
            : cluster.getNowMs();
    BrokerSurvey<Map<Integer, Leadership>> survey =
        BrokerSurvey.askBrokers(
            Stream.concat(brokers.values().stream(), topic.getReplicas().stream()).toList(),
            this::readView);
    brokers = survey.brokers();
    Map<Integer, Map<Integer, Leadership>> views = survey.views();
    int partitionCount = views.values().stream().mapToInt(Map::size).max().orElse(0);
    Map<Integer, Map<Integer, Integer>> epochsByLeader = new HashMap<>();
    Map<Integer, Leadership> leaders = ConfirmedLeaders.findLeaders(views);
    recordDeposedBrokers(views.keySet(), ConfirmedLeaders.findDeposedBrokers(views, leaders));
    if (!survey.hasMajority()) {
      return;
    }
    // Below this count Kafka refuses the writes of producers that wait for every replica.
    int minInSyncCount = Math.min(topic.readMinInSyncReplicaCount(), topic.getReplicationFactor());
    leaders.forEach(
        (partition, leadership) -> {
          // A new leader may have a shorter log, and so never reach an earlier probe's offset.
          Probe pending = probes.get(partition);
          if ((pending == null || pending.leaderEpoch != leadership.epoch())
              && leadership.inSyncReplicaIds().size() >= minInSyncCount) {
            epochsByLeader
                .computeIfAbsent(leadership.leaderId(), _ -> new HashMap<>())
                .put(partition, leadership.epoch());
          }
        });
    epochsByLeader.forEach(
        (leaderId, epochs) ->
            readEndOffsets(leaderId, epochs)
                .forEach(
                    (partition, offset) ->
                        probes.put(
                            partition,
                            new Probe(
                                time - maxLatenessMillis,
                                offset,
                                partitionCount,
                                Objects.requireNonNull(epochs.get(partition))))));
  }

  private void recordDeposedBrokers(Set<Integer> answeringIds, Set<Integer> deposedIds) {
    deposedProbeCount = deposedIds.isEmpty() ? 0 : deposedProbeCount + 1;
    if (deposedProbeCount >= MAX_DEPOSED_PROBE_COUNT) {
      currentBrokers =
          brokers.values().stream()
              .filter(
                  broker -> answeringIds.contains(broker.id()) && !deposedIds.contains(broker.id()))
              .toList();
    }
  }

  private BrokerSurvey.Answer<Map<Integer, Leadership>> readView(Node broker) throws IOException {
    MetadataResponse response = calls.readMetadata(broker, topic.getName());
    Map<Integer, Leadership> view = new HashMap<>();
    for (MetadataResponse.TopicMetadata metadata : response.topicMetadata()) {
      if (!metadata.topicId().equals(topic.getId())) {
        continue;
      }
      for (MetadataResponse.PartitionMetadata partition : metadata.partitionMetadata()) {
        view.put(
            partition.partition(),
            new Leadership(
                partition.leaderId.orElse(-1),
                partition.leaderEpoch.orElse(-1),
                partition.inSyncReplicaIds));
      }
    }
    return new BrokerSurvey.Answer<>(view, response.brokers());
  }

  private Map<Integer, Long> readEndOffsets(int leaderId, Map<Integer, Integer> epochsByPartition) {
    Node leader = brokers.get(leaderId);
    try {
      return leader == null
          ? Map.of()
          : calls.readEndOffsets(leader, topic.getName(), epochsByPartition);
    } catch (IOException e) {
      LOG.debug("broker {} does not answer: {}", leader, e.getMessage());
      return Map.of();
    }
  }
}
