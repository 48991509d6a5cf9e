package labeljoin.connectors.kafka;

import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import labeljoin.connectors.label.LabelSink;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/** Runs a connector's poll loop on a consumer into which a test injects faults. */
public final class TopicReaderRunner {
  private TopicReaderRunner() {}

  public static void runReader(
      KafkaConnector.Settings settings,
      LabelSink sink,
      Admin admin,
      KafkaConsumer<byte[], byte[]> consumer,
      BooleanSupplier isStopped)
      throws InterruptedException, ExecutionException {
    TopicWatcher topic = new TopicWatcher(admin, settings.topic());
    try (RejectedMessages rejected =
        new RejectedMessages(
            settings.rejectedTopic(),
            settings.kafkaProperties(),
            admin,
            topic.getReplicationFactor())) {
      new TopicReader(settings, sink, topic, consumer, rejected, null, isStopped).run();
    }
  }
}
