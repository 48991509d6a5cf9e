package labeljoin.connectors.kafka;

import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeConfigsResult;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.MockConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * A topic with two partitions and one consumer group, in memory. {@code KafkaConnectorTest} checks
 * on a real broker what it assumes about offsets and leader epochs.
 */
final class FakeTopic {
  static final String NAME = "labels";
  static final List<TopicPartition> PARTITIONS =
      List.of(new TopicPartition(NAME, 0), new TopicPartition(NAME, 1));

  final Map<TopicPartition, OffsetAndMetadata> groupOffsets = new HashMap<>();
  String cleanupPolicy = TopicConfig.CLEANUP_POLICY_DELETE;

  private final List<List<ConsumerRecord<byte[], byte[]>>> logs =
      List.of(new ArrayList<>(), new ArrayList<>());
  private final long[] startOffsets = new long[2];
  private long generation = 1;
  private int leaderEpoch;

  String getId() {
    return new Uuid(generation, generation).toString();
  }

  void appendMessage(int partition, @Nullable String value) {
    byte[] bytes = value == null ? null : value.getBytes(StandardCharsets.UTF_8);
    List<ConsumerRecord<byte[], byte[]>> log = logs.get(partition);
    log.add(
        new ConsumerRecord<>(
            NAME,
            partition,
            log.size(),
            0,
            TimestampType.CREATE_TIME,
            0,
            0,
            null,
            bytes,
            new RecordHeaders(),
            Optional.of(leaderEpoch)));
  }

  void deleteBefore(int partition, long offset) {
    startOffsets[partition] = offset;
  }

  /** Loses the messages from {@code offset} on, as in an unclean election. */
  void truncateLog(int partition, int offset) {
    logs.get(partition).subList(offset, logs.get(partition).size()).clear();
    leaderEpoch++;
  }

  void recreateTopic() {
    logs.forEach(List::clear);
    PARTITIONS.forEach(partition -> deleteBefore(partition.partition(), 0));
    groupOffsets.clear();
    generation++;
  }

  /** Sets the group's offsets as Kafka's tools do, without their epochs. */
  void resetGroupOffsets(long... offsets) {
    for (int partition = 0; partition < offsets.length; partition++) {
      groupOffsets.put(PARTITIONS.get(partition), new OffsetAndMetadata(offsets[partition]));
    }
  }

  List<Long> listGroupOffsets() {
    return PARTITIONS.stream()
        .filter(groupOffsets::containsKey)
        .map(groupOffsets::get)
        .map(OffsetAndMetadata::offset)
        .toList();
  }

  Admin createAdmin() {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "describeTopics" ->
                      new DescribeTopicsResult(
                          null, Map.of(NAME, KafkaFuture.completedFuture(describeTopic()))) {};
                  case "describeConfigs" ->
                      new DescribeConfigsResult(
                          Map.of(
                              new ConfigResource(ConfigResource.Type.TOPIC, NAME),
                              KafkaFuture.completedFuture(
                                  new Config(
                                      List.of(
                                          new ConfigEntry(
                                              TopicConfig.CLEANUP_POLICY_CONFIG,
                                              cleanupPolicy)))))) {};
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }

  private TopicDescription describeTopic() {
    Node broker = new Node(1, "broker", 1);
    List<TopicPartitionInfo> partitions =
        PARTITIONS.stream()
            .map(
                partition ->
                    new TopicPartitionInfo(
                        partition.partition(), broker, List.of(broker), List.of(broker)))
            .toList();
    return new TopicDescription(NAME, false, partitions, Set.of(), Uuid.fromString(getId()));
  }

  /** The group's only member, with {@code auto.offset.reset=none}. */
  class FakeConsumer extends MockConsumer<byte[], byte[]> {
    private final Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>(groupOffsets);
    private final Set<TopicPartition> pausedPartitions = new HashSet<>();
    private final Runnable beforePoll;

    FakeConsumer(Runnable beforePoll) {
      super("none");
      this.beforePoll = beforePoll;
    }

    @Override
    public void subscribe(Collection<String> topics, ConsumerRebalanceListener listener) {
      listener.onPartitionsAssigned(PARTITIONS);
    }

    @Override
    public synchronized Set<TopicPartition> assignment() {
      return new LinkedHashSet<>(PARTITIONS);
    }

    @Override
    public synchronized ConsumerRecords<byte[], byte[]> poll(Duration timeout) {
      beforePoll.run();
      List<TopicPartition> unknown =
          PARTITIONS.stream().filter(partition -> !positions.containsKey(partition)).toList();
      if (!unknown.isEmpty()) {
        throw new NoOffsetForPartitionException(unknown);
      }
      PARTITIONS.forEach(this::validatePosition);
      Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new LinkedHashMap<>();
      Map<TopicPartition, OffsetAndMetadata> nextOffsets = new HashMap<>();
      for (TopicPartition partition : PARTITIONS) {
        List<ConsumerRecord<byte[], byte[]>> log = logs.get(partition.partition());
        int offset = (int) positions.get(partition).offset();
        if (offset < log.size() && !pausedPartitions.contains(partition)) {
          records.put(partition, List.copyOf(log.subList(offset, log.size())));
          nextOffsets.put(
              partition, new OffsetAndMetadata(log.size(), log.getLast().leaderEpoch(), ""));
        }
      }
      positions.putAll(nextOffsets);
      return new ConsumerRecords<>(records, nextOffsets);
    }

    private void validatePosition(TopicPartition partition) {
      OffsetAndMetadata position = positions.get(partition);
      List<ConsumerRecord<byte[], byte[]>> log = logs.get(partition.partition());
      int epoch = position.leaderEpoch().orElse(Integer.MAX_VALUE);
      long epochEnd =
          log.stream().takeWhile(record -> record.leaderEpoch().orElseThrow() <= epoch).count();
      Map<TopicPartition, Long> offsets = Map.of(partition, position.offset());
      if (position.leaderEpoch().isPresent() && position.offset() > epochEnd) {
        throw new LogTruncationException("truncated", offsets, Map.of());
      } else if (position.offset() > log.size()
          || position.offset() < startOffsets[partition.partition()]) {
        throw new OffsetOutOfRangeException(offsets);
      }
    }

    @Override
    public synchronized long position(TopicPartition partition, Duration timeout) {
      return positions.get(partition).offset();
    }

    @Override
    public synchronized void seek(TopicPartition partition, long offset) {
      seek(partition, new OffsetAndMetadata(offset));
    }

    @Override
    public void seek(TopicPartition partition, OffsetAndMetadata position) {
      positions.put(partition, position);
    }

    @Override
    public synchronized void pause(Collection<TopicPartition> partitions) {
      pausedPartitions.addAll(partitions);
    }

    @Override
    public synchronized void resume(Collection<TopicPartition> partitions) {
      pausedPartitions.removeAll(partitions);
    }

    @Override
    public synchronized Map<TopicPartition, OffsetAndMetadata> committed(
        Set<TopicPartition> partitions, Duration timeout) {
      return Map.copyOf(groupOffsets);
    }

    @Override
    public void commitSync(Map<TopicPartition, OffsetAndMetadata> offsets, Duration timeout) {
      groupOffsets.putAll(offsets);
    }

    @Override
    public Map<TopicPartition, Long> beginningOffsets(
        Collection<TopicPartition> partitions, Duration timeout) {
      return partitions.stream()
          .collect(
              Collectors.toMap(
                  partition -> partition, partition -> startOffsets[partition.partition()]));
    }

    @Override
    public Map<TopicPartition, Long> endOffsets(
        Collection<TopicPartition> partitions, Duration timeout) {
      return partitions.stream()
          .collect(
              Collectors.toMap(
                  partition -> partition,
                  partition -> (long) logs.get(partition.partition()).size()));
    }
  }
}
