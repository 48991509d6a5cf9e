package labeljoin.control.source;

import static labeljoin.control.source.SourceDriver.createAnnouncement;
import static labeljoin.control.source.SourceDriver.createRange;
import static labeljoin.core.config.Times.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import labeljoin.control.source.SourceDriver.RangeBuilder;
import labeljoin.control.source.SourceProtocol.Outcome;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/**
 * Runs honest producers, and connectors that lag, repeat and skip, while topics grow and are
 * replaced. The model knows which labels the cluster lacks, and shares no code with the facts.
 */
class SourcePropertiesTest {
  private static final int STEP_COUNT = 150;

  /** A label at {@code time}, which is also its partition's watermark. */
  private static final class Message {
    final long time;
    final boolean isMalformed;
    boolean isRead;
    boolean isSettled;

    Message(long time, boolean isMalformed) {
      this.time = time;
      this.isMalformed = isMalformed;
    }
  }

  private static final class Topic {
    final String name;
    final List<List<Message>> partitions = new ArrayList<>();
    int generation;

    Topic(String name) {
      this.name = name;
    }
  }

  private static final class Model {
    final Random random;
    final SourceDriver source;
    final int feedCount;
    final List<Topic> topics = List.of(new Topic("first"), new Topic("second"));
    long time;

    Model(long seed, int feedCount) {
      random = new Random(seed);
      this.feedCount = feedCount;
      source = new SourceDriver(feedCount);
      for (Topic topic : topics) {
        addPartitions(topic, feedCount + random.nextInt(2));
        source.sendRange(0, createAnnouncement(topic.name), NONE);
      }
    }

    void runSteps(Consumer<Model> check) {
      for (int step = 0; step < STEP_COUNT; step++) {
        runStep();
        check.accept(this);
      }
    }

    private void runStep() {
      Topic topic = topics.get(random.nextInt(topics.size()));
      int partition = random.nextInt(topic.partitions.size());
      List<Message> messages = topic.partitions.get(partition);
      int choice = random.nextInt(100);
      if (choice < 40) {
        messages.add(new Message(++time, random.nextInt(12) == 0));
      } else if (choice < 44) {
        sendDirectWatermark(partition);
      } else if (choice < 90) {
        int start = random.nextBoolean() ? 0 : random.nextInt(messages.size() + 1);
        readRange(topic, partition, start, start + random.nextInt(messages.size() - start + 1));
      } else if (choice < 93) {
        addPartitions(topic, 1);
      } else if (choice < 96) {
        resumeSource();
      } else if (choice < 98) {
        source.resize(feedCount + random.nextInt(3));
      } else {
        replaceTopic(topic);
      }
    }

    /** Its sender vouches for every unread message, but knows of no rejected one. */
    private void sendDirectWatermark(int partition) {
      boolean hasUnreadMessage =
          topics.stream()
              .flatMap(topic -> topic.partitions.stream())
              .flatMap(List::stream)
              .anyMatch(message -> !message.isRead);
      if (!hasUnreadMessage && partition < source.getFacts().getPartitionCount()) {
        source.sendDirectWatermark(partition, time);
      }
    }

    private static void addPartitions(Topic topic, int count) {
      IntStream.range(0, count).forEach(_ -> topic.partitions.add(new ArrayList<>()));
    }

    /** The operator imports what was unread or rejected, as the connector's error demands. */
    private void replaceTopic(Topic topic) {
      topic.generation++;
      topic.partitions.clear();
      addPartitions(topic, feedCount + random.nextInt(3));
    }

    void readRange(Topic topic, int partition, int start, int end) {
      List<Message> messages = topic.partitions.get(partition);
      RangeBuilder range =
          createRange(topic.name, start, end)
              .acceptStreamId(topic.name + topic.generation)
              .setPartitionCount(topic.partitions.size())
              .rejectOffsets(
                  IntStream.range(start, end)
                      .filter(offset -> messages.get(offset).isMalformed)
                      .asLongStream()
                      .toArray());
      List<Message> batch = messages.subList(start, end);
      long watermark =
          batch.stream()
              .filter(message -> !message.isMalformed)
              .mapToLong(message -> message.time)
              .max()
              .orElse(NONE);
      Outcome outcome = source.sendRange(partition, range, watermark);
      for (Message message : batch) {
        message.isRead |= outcome.resumeOffset() == null;
        message.isSettled |= !message.isMalformed;
      }
    }

    /** The operator sends the labels of the rejected messages again. */
    void resumeSource() {
      topics.stream()
          .flatMap(topic -> topic.partitions.stream())
          .flatMap(List::stream)
          .forEach(message -> message.isSettled |= message.isRead);
      source.resume();
    }
  }

  @Property(seed = "1", tries = 300)
  void noWatermarkPassesALabelThatIsUnreadOrRejected(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int feedCount) {
    new Model(seed, feedCount)
        .runSteps(
            model -> {
              for (Topic topic : model.topics) {
                for (int partition = 0; partition < topic.partitions.size(); partition++) {
                  long watermark = model.source.getFeedWatermark(partition % feedCount);
                  assertThat(topic.partitions.get(partition))
                      .noneMatch(message -> !message.isSettled && message.time <= watermark);
                }
              }
            });
  }

  @Property(seed = "2", tries = 300)
  void everyWatermarkIsCurrentOnceAllIsReadAndResumed(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = 3) int feedCount) {
    Model model = new Model(seed, feedCount);
    model.runSteps(_ -> {});
    long finalTime = ++model.time;
    model.source.resize(feedCount);
    for (Topic topic : model.topics) {
      for (int partition = topic.partitions.size() - 1; partition >= 0; partition--) {
        List<Message> messages = topic.partitions.get(partition);
        messages.add(new Message(finalTime, false));
        model.readRange(topic, partition, 0, messages.size());
      }
    }
    model.resumeSource();
    assertThat(model.source.derivePartitionWatermarks()).containsOnly(finalTime);
  }

  @Property(seed = "3", tries = 50)
  void theStoredChangesGiveTheSameFacts(@ForAll long seed) {
    PipelineConfig config = ConfigParser.parse("features: []\nlabel_sources: [{name: issuer}]");
    Map<String, byte[]> stored = new TreeMap<>();
    new Model(seed, 1)
        .runSteps(
            model -> {
              SourceFacts facts = model.source.getFacts();
              stored.putAll(
                  SourceStorage.encodeChanges(
                      0, SourceStorage.decodeSource(stored, config, 0), facts));
              SourceFacts loaded = SourceStorage.decodeSource(stored, config, 0);
              assertThat(loaded.header()).isEqualTo(facts.header());
              assertThat(
                      IntStream.range(0, facts.partitions().size()).mapToObj(loaded::getPartition))
                  .isEqualTo(facts.partitions());
              assertThat(LegacySources.convertValues(stored, config)).isEmpty();
            });
  }
}
