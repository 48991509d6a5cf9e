package labeljoin.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import labeljoin.connectors.kafka.BrokerSurvey.Answer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicWatcherTest {
  private final Admin currentBroker = new FakeTopic().createAdmin();
  private boolean isBrokerStale;

  /** A watermark is sent with this count, and passes the labels of every further partition. */
  @Test
  void aStaleBrokerDoesNotHideAnAddedPartition() throws Exception {
    TopicWatcher watcher =
        new TopicWatcher(createAdmin(), (_, _, _) -> new Answer<>(0, List.of()), FakeTopic.NAME);
    isBrokerStale = true;

    watcher.refresh();

    assertThat(watcher.getPartitionCount()).isEqualTo(FakeTopic.PARTITIONS.size());
  }

  /** Broker 1 is the topic's only replica, and is stale. The others know a further partition. */
  @ParameterizedTest
  @CsvSource({
    "2, 2, true",
    "2, 1, false",
    "3, 2, true",
    "3, 1, false",
    "5, 2, false",
    "5, 3, true"
  })
  void aStaleReplicaDoesNotConfirmItsOwnCount(
      int brokerCount, int answeringCount, boolean expectsConfirmation) throws Exception {
    List<Node> brokers =
        IntStream.rangeClosed(1, brokerCount).mapToObj(id -> new Node(id, "broker", id)).toList();
    int staleCount = FakeTopic.PARTITIONS.size();
    TopicWatcher watcher =
        new TopicWatcher(
            currentBroker,
            (broker, _, _) -> {
              if (broker.id() > answeringCount) {
                throw new IOException("timeout");
              }
              return new Answer<>(broker.id() == 1 ? staleCount : staleCount + 1, brokers);
            },
            FakeTopic.NAME);

    assertThat(watcher.confirmPartitionCount()).isEqualTo(expectsConfirmation);
    if (expectsConfirmation) {
      assertThat(watcher.getPartitionCount()).isEqualTo(staleCount + 1);
    }
  }

  private Admin createAdmin() {
    return (Admin)
        Proxy.newProxyInstance(
            Admin.class.getClassLoader(),
            new Class<?>[] {Admin.class},
            (_, method, arguments) -> {
              Object result = method.invoke(currentBroker, arguments);
              return isBrokerStale && result instanceof DescribeTopicsResult topics
                  ? omitLastPartition(topics.allTopicNames().get().get(FakeTopic.NAME))
                  : result;
            });
  }

  private static DescribeTopicsResult omitLastPartition(TopicDescription topic) {
    var stale =
        new TopicDescription(
            topic.name(), false, topic.partitions().subList(0, 1), Set.of(), topic.topicId());
    return new DescribeTopicsResult(
        null, Map.of(topic.name(), KafkaFuture.completedFuture(stale))) {};
  }
}
