package labeljoin.connectors.kafka;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import labeljoin.connectors.ConnectorException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.clients.admin.DescribeTopicsOptions;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Notices that a topic has grown, or is no longer the one that the connector started on. */
final class TopicWatcher {
  private static final int START_TIMEOUT_MILLIS = 60_000;
  private static final int TIMEOUT_MILLIS = 5000;

  /** Asks one broker for its own metadata. */
  interface MetadataReader {
    /** The count is 0 if {@code broker} knows no topic with {@code topicId}. */
    BrokerSurvey.Answer<Integer> readPartitionCount(Node broker, String name, Uuid topicId)
        throws IOException;
  }

  private final Admin admin;
  private final MetadataReader metadataReader;
  private final String name;
  private volatile TopicDescription description;

  /** The highest that any broker has given, since a topic never shrinks. */
  private int partitionCount;

  private boolean isCountConfirmed;
  private int minInSyncReplicaCount = Integer.MAX_VALUE;

  TopicWatcher(Admin admin, MetadataReader metadataReader, String name)
      throws InterruptedException, ExecutionException {
    this.admin = admin;
    this.metadataReader = metadataReader;
    this.name = name;
    description = describeTopic(START_TIMEOUT_MILLIS, "does not exist");
    partitionCount = description.partitions().size();
    checkCleanupPolicy();
  }

  /** Throws {@link ConnectorException} if the topic is compacted. */
  void checkCleanupPolicy() {
    String cleanupPolicy = readSetting(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (cleanupPolicy != null && cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new ConnectorException(
          "topic %s has cleanup.policy %s, so Kafka can remove labels before they are read. Set it to delete"
              .formatted(name, cleanupPolicy));
    }
  }

  String getName() {
    return name;
  }

  Uuid getId() {
    return description.topicId();
  }

  short getReplicationFactor() {
    return (short) description.partitions().getFirst().replicas().size();
  }

  /**
   * Returns the topic's {@code min.insync.replicas}. If that cannot be read, returns its last known
   * value, or else the largest int. For one thread.
   */
  int readMinInSyncReplicaCount() {
    String value = readSetting(TopicConfig.MIN_IN_SYNC_REPLICAS_CONFIG);
    if (value != null) {
      minInSyncReplicaCount = Integer.parseInt(value);
    }
    return minInSyncReplicaCount;
  }

  /** Returns null if the setting cannot be read. */
  private @Nullable String readSetting(String key) {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    try {
      Config config =
          admin
              .describeConfigs(
                  List.of(resource), new DescribeConfigsOptions().timeoutMs(TIMEOUT_MILLIS))
              .all()
              .toCompletionStage()
              .toCompletableFuture()
              .join()
              .get(resource);
      ConfigEntry entry = config == null ? null : config.get(key);
      return entry == null ? null : entry.value();
    } catch (CompletionException e) {
      LoggerFactory.getLogger(TopicWatcher.class)
          .debug("cannot read the settings of topic {}: {}", name, e.getMessage());
      return null;
    }
  }

  int getPartitionCount() {
    return partitionCount;
  }

  /** Counts {@code partition}, which the consumer has learned of from some broker. */
  void addPartition(int partition) {
    partitionCount = Math.max(partitionCount, partition + 1);
  }

  /**
   * Asks every broker for the partition count, once after each {@link #refresh}, since the admin
   * client may use a stale one. Returns false unless most of them answer.
   */
  boolean confirmPartitionCount() {
    if (!isCountConfirmed) {
      BrokerSurvey<Integer> survey =
          BrokerSurvey.askBrokers(
              getReplicas(), broker -> metadataReader.readPartitionCount(broker, name, getId()));
      int count = survey.views().values().stream().max(Integer::compare).orElse(0);
      partitionCount = Math.max(partitionCount, count);
      isCountConfirmed = count > 0 && survey.hasMajority();
    }
    return isCountConfirmed;
  }

  /** Returns the live brokers that are in sync for some partition. Thread-safe. */
  List<Node> getReplicas() {
    return description.partitions().stream()
        .flatMap(partition -> partition.isr().stream())
        .filter(broker -> !broker.isEmpty())
        .distinct()
        .toList();
  }

  /**
   * Returns false if no broker answers. Throws {@link ConnectorException} if the topic was deleted,
   * whether or not it was created again.
   */
  boolean refresh() throws InterruptedException, ExecutionException {
    TopicDescription current;
    try {
      current = describeTopic(TIMEOUT_MILLIS, "was deleted. Import any unread labels from a file");
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RetriableException) {
        return false;
      }
      throw e;
    }
    if (!current.topicId().equals(getId())) {
      throw createRecreationFailure(current.topicId());
    }
    description = current;
    partitionCount = Math.max(partitionCount, current.partitions().size());
    isCountConfirmed = false;
    return true;
  }

  ConnectorException createRecreationFailure(Uuid newId) {
    return new ConnectorException(
        "topic %s was deleted and created again, or is in another Kafka cluster. Import any labels that were unread in the old one from a file, remove any --accept-deleted-before, then add --accept-topic-id=%s"
            .formatted(name, newId));
  }

  private TopicDescription describeTopic(int timeoutMillis, String absenceCause)
      throws InterruptedException, ExecutionException {
    try {
      return Objects.requireNonNull(
          admin
              .describeTopics(List.of(name), new DescribeTopicsOptions().timeoutMs(timeoutMillis))
              .allTopicNames()
              .get()
              .get(name));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        throw new ConnectorException("topic " + name + " " + absenceCause, e);
      }
      throw e;
    }
  }
}
