package labeljoin.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownServerException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DeadLetterTopicTest {
  private static final byte[] BODY = "not json".getBytes(UTF_8);
  private static final List<KafkaException> TOPIC_FAILURES =
      List.of(
          new TimeoutException(),
          new TopicAuthorizationException("rejected"),
          new UnknownServerException(),
          new KafkaException("another record of the batch is invalid"));

  @Test
  void aFailureOfTheTopicKeepsEveryBody() throws Exception {
    Random random = new Random(1);
    assertThat(
            copyMessages(
                100,
                _ ->
                    random.nextBoolean()
                        ? TOPIC_FAILURES.get(random.nextInt(TOPIC_FAILURES.size()))
                        : null))
        .hasSize(100)
        .allMatch(copy -> copy.key() == null)
        .extracting(ProducerRecord::value)
        .containsOnly(BODY);
  }

  @Test
  void aCompactedTopicGetsTheBodyUnderItsOrigin() throws Exception {
    ProducerRecord<byte[], byte[]> stored =
        copyMessages(1, copy -> copy.key() == null ? new InvalidRecordException("no key") : null)
            .getFirst();
    assertThat(stored.key()).asString(UTF_8).isEqualTo("labels/0/0");
    assertThat(stored.value()).isEqualTo(BODY);
  }

  @Test
  void aMessageThatIsTooLargeLeavesItsHeaders() throws Exception {
    ProducerRecord<byte[], byte[]> stored =
        copyMessages(1, copy -> copy.value().length > 0 ? new RecordTooLargeException() : null)
            .getFirst();
    assertThat(stored.headers().lastHeader("labeljoin.reason").value())
        .asString(UTF_8)
        .isEqualTo("malformed");
  }

  /** Returns what a topic stores if it fails each write for which {@code findFailure} has one. */
  private static List<ProducerRecord<byte[], byte[]>> copyMessages(
      int messageCount,
      Function<ProducerRecord<byte[], byte[]>, @Nullable KafkaException> findFailure)
      throws Exception {
    MockProducer<byte[], byte[]> producer =
        new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
          @Override
          public synchronized Future<RecordMetadata> send(
              ProducerRecord<byte[], byte[]> copy, Callback callback) {
            KafkaException failure = findFailure.apply(copy);
            if (failure == null) {
              return super.send(copy, callback);
            }
            callback.onCompletion(null, failure);
            return CompletableFuture.failedFuture(failure);
          }
        };
    try (RejectedMessages rejected = new RejectedMessages("rejected", producer, 0)) {
      for (int offset = 0; offset < messageCount; offset++) {
        rejected.add(new ConsumerRecord<>("labels", 0, offset, null, BODY), "malformed");
      }
      while (!rejected.confirm(() -> false)) {
        Thread.onSpinWait();
      }
      return producer.history();
    }
  }
}
