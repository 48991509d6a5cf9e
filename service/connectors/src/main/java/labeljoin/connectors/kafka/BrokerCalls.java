package labeljoin.connectors.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Blocking requests to a chosen broker, for one thread. Kafka's admin client cannot choose the
 * broker of a metadata request and sends no leader epoch, so this uses its network client, which is
 * not a stable API.
 */
final class BrokerCalls implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 3000;

  private final Metrics metrics = new Metrics();
  private final NetworkClient client;

  BrokerCalls(Map<String, Object> kafkaProperties) {
    AdminClientConfig config = new AdminClientConfig(kafkaProperties);
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            "labeljoin-probe",
            metrics,
            "labeljoin-probe",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            /* maxInFlightRequestsPerConnection= */ 1,
            TIMEOUT_MILLIS,
            null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** Returns the topic as {@code broker} knows it, and the brokers that it knows. */
  MetadataResponse readMetadata(Node broker, String topic) throws IOException {
    return (MetadataResponse)
        call(broker, MetadataRequest.Builder.forTopicNames(List.of(topic), false));
  }

  /** See {@link TopicWatcher.MetadataReader}. */
  BrokerSurvey.Answer<Integer> readPartitionCount(Node broker, String topic, Uuid topicId)
      throws IOException {
    MetadataResponse response = readMetadata(broker, topic);
    return new BrokerSurvey.Answer<>(
        response.topicMetadata().stream()
            .filter(metadata -> metadata.topicId().equals(topicId))
            .mapToInt(metadata -> metadata.partitionMetadata().size())
            .sum(),
        response.brokers());
  }

  /**
   * Returns the end of the log of each partition that {@code broker} leads in the given epoch.
   * Unlike the high watermark, it lies beyond the writes that a follower lacks.
   */
  Map<Integer, Long> readEndOffsets(
      Node broker, String topic, Map<Integer, Integer> leaderEpochsByPartition) throws IOException {
    OffsetForLeaderTopic request = new OffsetForLeaderTopic().setTopic(topic);
    leaderEpochsByPartition.forEach(
        (partition, epoch) ->
            request
                .partitions()
                .add(
                    new OffsetForLeaderPartition()
                        .setPartition(partition)
                        .setCurrentLeaderEpoch(epoch)
                        .setLeaderEpoch(epoch)));
    OffsetsForLeaderEpochResponse response =
        (OffsetsForLeaderEpochResponse)
            call(
                broker,
                OffsetsForLeaderEpochRequest.Builder.forConsumer(
                    new OffsetForLeaderTopicCollection(List.of(request).iterator())));
    Map<Integer, Long> offsets = new HashMap<>();
    for (EpochEndOffset partition : response.data().topics().iterator().next().partitions()) {
      if (partition.errorCode() == Errors.NONE.code() && partition.endOffset() >= 0) {
        offsets.put(partition.partition(), partition.endOffset());
      }
    }
    return offsets;
  }

  private AbstractResponse call(Node broker, AbstractRequest.Builder<?> request)
      throws IOException {
    if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, TIMEOUT_MILLIS)) {
      throw new IOException("broker " + broker + " does not accept a connection");
    }
    return NetworkClientUtils.sendAndReceive(
            client,
            client.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true),
            Time.SYSTEM)
        .responseBody();
  }

  @Override
  public void close() {
    client.close();
    metrics.close();
  }
}
