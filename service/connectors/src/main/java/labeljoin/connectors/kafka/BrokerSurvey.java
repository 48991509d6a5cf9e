package labeljoin.connectors.kafka;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.Node;
import org.slf4j.LoggerFactory;

/**
 * Every broker's own view of a topic. A broker that is cut off from Kafka's controller keeps
 * answering with stale metadata, and an added partition may be on none of the topic's earlier
 * brokers.
 *
 * @param brokers by id, those that an answer lists as alive
 * @param views by the id of each broker that answered
 */
record BrokerSurvey<T>(Map<Integer, Node> brokers, Map<Integer, T> views) {
  /** One broker's view, and the brokers that it lists as alive. */
  record Answer<T>(T view, Collection<Node> brokers) {}

  /** Asks one broker. */
  interface Reader<T> {
    Answer<T> readAnswer(Node broker) throws IOException;
  }

  /** Asks {@code firstBrokers}, and each broker that an answer lists. */
  static <T> BrokerSurvey<T> askBrokers(Collection<Node> firstBrokers, Reader<T> reader) {
    BrokerSurvey<T> survey = new BrokerSurvey<>(new HashMap<>(), new HashMap<>());
    Set<Node> asked = new HashSet<>();
    for (Queue<Node> queue = new ArrayDeque<>(firstBrokers); !queue.isEmpty(); ) {
      Node broker = queue.remove();
      // A broker that has moved is asked at each of its addresses, until one answers.
      if (survey.views.containsKey(broker.id()) || !asked.add(broker)) {
        continue;
      }
      try {
        Answer<T> answer = reader.readAnswer(broker);
        survey.views.put(broker.id(), answer.view);
        answer.brokers.forEach(listed -> survey.brokers.putIfAbsent(listed.id(), listed));
        survey.brokers.put(broker.id(), broker);
        queue.addAll(answer.brokers);
      } catch (IOException e) {
        LoggerFactory.getLogger(BrokerSurvey.class)
            .debug("broker {} does not answer: {}", broker, e.getMessage());
      }
    }
    return survey;
  }

  /** Returns false if this machine may reach only the brokers that are cut off. */
  boolean hasMajority() {
    return 2 * views.size() > brokers.size();
  }
}
