package labeljoin.connectors.kafka;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import labeljoin.connectors.ConnectorException;
import labeljoin.core.ServiceException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The dead-letter topic. It gets each rejected message unchanged, with headers for its reason and
 * origin. If it cannot store that message, as for its size, it gets those headers alone.
 */
final class RejectedMessages implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RejectedMessages.class);
  private static final int MAX_MESSAGE_BYTES = 32 << 20;

  private static final long MAX_UNCONFIRMED_BYTES = 32 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;
  private static final long CONFIRM_TIMEOUT_MILLIS = 1000;
  private static final long RETRY_DELAY_MILLIS = 5000;

  private final String topic;
  private final Producer<byte[], byte[]> producer;
  private final long retryDelayMillis;

  /** {@code send} blocks while the topic is absent, which must not stop the valid labels. */
  private final ExecutorService sendExecutor = Executors.newSingleThreadExecutor();

  private final List<CompletableFuture<?>> unconfirmed = new ArrayList<>();
  private long unconfirmedBytes;

  /** The sends that last outlasted a wait. There is no further wait until they have completed. */
  private CompletableFuture<?> delayed = CompletableFuture.completedFuture(true);

  private volatile String unavailabilityCause = "it does not answer, or is absent";

  RejectedMessages(String topic, Producer<byte[], byte[]> producer) {
    this(topic, producer, RETRY_DELAY_MILLIS);
  }

  RejectedMessages(String topic, Producer<byte[], byte[]> producer, long retryDelayMillis) {
    this.topic = topic;
    this.retryDelayMillis = retryDelayMillis;
    this.producer = producer;
  }

  /** Creates {@code topic}, without expiry, unless it exists. */
  static RejectedMessages open(
      String topic, Map<String, Object> kafkaProperties, Admin admin, short replicationFactor)
      throws InterruptedException, ExecutionException {
    if (!admin.listTopics().names().get().contains(topic)) {
      createTopic(topic, admin, replicationFactor);
    }
    Map<String, Object> properties = new HashMap<>(kafkaProperties);
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_MESSAGE_BYTES);
    // A new partition can accept a second request before the first, which it then refuses for good
    // (KAFKA-15591).
    properties.put(ProducerConfig.MAX_IN_FLIGHT_REQUESTS_PER_CONNECTION, 1);
    // A broker limits the compressed size, by which the source topic may have taken a message.
    properties.putIfAbsent(ProducerConfig.COMPRESSION_TYPE_CONFIG, "gzip");
    // The defaults fail a send after a broker outage of one or two minutes.
    properties.putIfAbsent(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG, Integer.MAX_VALUE);
    properties.putIfAbsent(ProducerConfig.MAX_BLOCK_MS_CONFIG, (long) Integer.MAX_VALUE);
    return new RejectedMessages(
        topic,
        new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer()));
  }

  /** Hosted brokers refuse a message size above their own limit. */
  private static void createTopic(String topic, Admin admin, short replicationFactor)
      throws InterruptedException {
    Map<String, String> settings = new HashMap<>();
    settings.put(TopicConfig.RETENTION_MS_CONFIG, "-1");
    settings.put(TopicConfig.MAX_MESSAGE_BYTES_CONFIG, Integer.toString(MAX_MESSAGE_BYTES));
    while (true) {
      try {
        admin
            .createTopics(
                List.of(
                    new NewTopic(topic, Optional.of(1), Optional.of(replicationFactor))
                        .configs(Map.copyOf(settings))))
            .all()
            .get();
        return;
      } catch (ExecutionException e) {
        Throwable cause = e.getCause();
        if (cause instanceof TopicExistsException) {
          return;
        }
        if (!(cause instanceof PolicyViolationException
                || cause instanceof InvalidConfigurationException)
            || settings.remove(TopicConfig.MAX_MESSAGE_BYTES_CONFIG) == null) {
          throw new ConnectorException(
              "cannot create topic %s for the rejected messages: %s. Create it, or name an existing one with --rejected-topic"
                  .formatted(topic, cause),
              e);
        }
      }
    }
  }

  void add(ConsumerRecord<byte[], byte[]> message, String reason) {
    byte[] origin =
        (message.topic() + "/" + message.partition() + "/" + message.offset())
            .getBytes(StandardCharsets.UTF_8);
    List<Header> ownHeaders =
        List.of(
            new RecordHeader("labeljoin.reason", reason.getBytes(StandardCharsets.UTF_8)),
            new RecordHeader("labeljoin.origin", origin));
    List<Header> headers = new ArrayList<>(List.of(message.headers().toArray()));
    headers.addAll(ownHeaders);
    List<ProducerRecord<byte[], byte[]>> forms = new ArrayList<>();
    forms.add(new ProducerRecord<>(topic, null, message.key(), message.value(), headers));
    // A compacted topic needs a key, and deletes a message without a value.
    if (message.key() == null) {
      forms.add(new ProducerRecord<>(topic, null, origin, message.value(), headers));
    }
    forms.add(new ProducerRecord<>(topic, null, origin, new byte[0], ownHeaders));
    unconfirmed.add(sendUntilAccepted(forms));
    unconfirmedBytes +=
        MESSAGE_OVERHEAD_BYTES + message.serializedKeySize() + message.serializedValueSize();
  }

  private CompletableFuture<Boolean> sendUntilAccepted(List<ProducerRecord<byte[], byte[]>> forms) {
    return sendFirstStorable(forms)
        .exceptionallyComposeAsync(
            failure -> {
              unavailabilityCause = ServiceException.unwrap(failure).toString();
              return sendUntilAccepted(forms);
            },
            CompletableFuture.delayedExecutor(
                retryDelayMillis, TimeUnit.MILLISECONDS, sendExecutor));
  }

  /** Goes on to the next of {@code forms} only if the failure is caused by the record itself. */
  private CompletableFuture<Boolean> sendFirstStorable(List<ProducerRecord<byte[], byte[]>> forms) {
    return sendInBackground(forms.getFirst())
        .exceptionallyCompose(
            failure ->
                forms.size() > 1 && isCausedByRecord(ServiceException.unwrap(failure))
                    ? sendFirstStorable(forms.subList(1, forms.size()))
                    : CompletableFuture.failedFuture(failure));
  }

  private static boolean isCausedByRecord(Throwable failure) {
    return failure instanceof RecordTooLargeException
        || failure instanceof RecordBatchTooLargeException
        || failure instanceof InvalidRecordException;
  }

  private CompletableFuture<Boolean> sendInBackground(ProducerRecord<byte[], byte[]> message) {
    return CompletableFuture.supplyAsync(() -> sendMessage(message), sendExecutor)
        .thenCompose(sent -> sent);
  }

  private CompletableFuture<Boolean> sendMessage(ProducerRecord<byte[], byte[]> message) {
    CompletableFuture<Boolean> sent = new CompletableFuture<>();
    Future<?> _ =
        producer.send(
            message,
            (_, failure) -> {
              if (failure == null) {
                sent.complete(true);
              } else {
                sent.completeExceptionally(failure);
              }
            });
    return sent;
  }

  /**
   * Returns whether the brokers have every message that was added. It waits for an unavailable
   * topic only while too many are in memory, and until the connector is stopped.
   */
  boolean confirm(BooleanSupplier isStopped) throws InterruptedException, ExecutionException {
    CompletableFuture<?> all =
        CompletableFuture.allOf(unconfirmed.toArray(CompletableFuture<?>[]::new));
    while (true) {
      boolean isFull = unconfirmedBytes > MAX_UNCONFIRMED_BYTES;
      try {
        all.get(!delayed.isDone() && !isFull ? 0 : CONFIRM_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        break;
      } catch (TimeoutException e) {
        delayed = delayed.isDone() ? all : delayed;
        LOG.warn(
            "topic {} is unavailable ({}); no offset is committed until it has {} rejected messages",
            topic,
            unavailabilityCause,
            unconfirmed.size());
        if (!isFull || isStopped.getAsBoolean()) {
          return false;
        }
      }
    }
    if (!unconfirmed.isEmpty()) {
      LOG.warn("wrote {} rejected messages to topic {}", unconfirmed.size(), topic);
    }
    unconfirmed.clear();
    unconfirmedBytes = 0;
    return true;
  }

  /** Drops the unconfirmed messages, whose offsets are not committed. */
  @Override
  public void close() {
    sendExecutor.shutdownNow();
    producer.close(Duration.ZERO);
  }
}
