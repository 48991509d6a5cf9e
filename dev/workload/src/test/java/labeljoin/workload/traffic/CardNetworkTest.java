package labeljoin.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import labeljoin.workload.traffic.CardNetwork.KeyKind;
import org.junit.jupiter.api.Test;

class CardNetworkTest {
  private static final int CARD_COUNT = 10_000;
  private static final int RATE = 20_000;

  private final CardNetwork network = new CardNetwork(1, CARD_COUNT, 4, RATE, 2);

  @Test
  void historyHasEachCardFourTimes() {
    assertThat(countValues(KeyKind.CARD, LongStream.range(0, network.getPastCount())).values())
        .hasSize(CARD_COUNT)
        .containsOnly(4L);
    assertThat(countValues(KeyKind.DEVICE, LongStream.range(0, network.getPastCount())))
        .hasSize(4000);
  }

  @Test
  void eachBurstHitsOneDeviceAThousandTimesASecond() {
    long[] sequences = streamLiveSequences(20).filter(network::isInBurst).toArray();

    assertThat(countValues(KeyKind.DEVICE, Arrays.stream(sequences)).values())
        .containsExactly(5000L, 5000L);
    assertThat(Arrays.stream(sequences).map(sequence -> sequence % 2).distinct())
        .containsExactly(0L);
  }

  @Test
  void twoPercentOfTheCardsAreNew() {
    Map<Long, Long> counts = countValues(KeyKind.CARD, streamLiveSequences(5));
    counts.keySet().removeIf(card -> card < CARD_COUNT);

    assertThat(counts.values()).containsOnly(1L).hasSizeBetween(1800, 2200);
  }

  @Test
  void modelHasFullTreesOverAllInputs() {
    List<List<String>> featuresByTree =
        NetworkModel.formatModel(1, network, true)
            .lines()
            .filter(line -> line.startsWith("split_feature="))
            .map(line -> List.of(line.substring(line.indexOf('=') + 1).split(" ", -1)))
            .toList();

    assertThat(featuresByTree).hasSize(500).allMatch(features -> features.size() == 255);
    assertThat(featuresByTree.stream().flatMap(List::stream).distinct()).hasSize(200);
  }

  private LongStream streamLiveSequences(int secondCount) {
    return LongStream.range(
        network.getPastCount(), network.getPastCount() + (long) secondCount * RATE);
  }

  private Map<Long, Long> countValues(KeyKind key, LongStream sequences) {
    return sequences
        .mapToObj(sequence -> network.getValue(key, sequence, Hashes.drawLong(1, sequence)))
        .collect(Collectors.groupingBy(value -> value, Collectors.counting()));
  }
}
