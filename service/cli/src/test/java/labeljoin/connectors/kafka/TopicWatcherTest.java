package labeljoin.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeTopicsResult;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.KafkaFuture;
import org.junit.jupiter.api.Test;

class TopicWatcherTest {
  private final Admin currentBroker = new FakeTopic().createAdmin();
  private boolean isBrokerStale;

  /** A watermark is sent with this count, and passes the labels of every further partition. */
  @Test
  void aStaleBrokerDoesNotHideAnAddedPartition() throws Exception {
    TopicWatcher watcher =
        new TopicWatcher(
            createAdmin(), (_, _, _) -> new TopicWatcher.BrokerView(0, List.of()), FakeTopic.NAME);
    isBrokerStale = true;

    watcher.refresh();

    assertThat(watcher.getPartitionCount()).isEqualTo(FakeTopic.PARTITIONS.size());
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
