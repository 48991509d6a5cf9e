package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.DayOfWeek;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import labeljoin.core.model.RateInterval;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution.Cause;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A round that throws is repeated for ever, so no labels and no statement may cause that. */
class GateFuzzTest {
  private static final double[] FACTORS = {0, 0, 0.01, 0.5, 1, 1, 1, 3, 300};
  private static final List<String> SOURCES = List.of("customer", "issuer", "chargeback");

  static LongStream listSeeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyRoundEndsWithAnOrderedInterval(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    GateDriver driver =
        new GateDriver(seed, List.of(30L, 7500L, 100_000_000L).get(random.nextInt(3)));
    driver.segmentIsMerchant = random.nextBoolean();
    for (int round = 0; round < 40; round++) {
      changeInputs(driver, random);
      int dayCount = random.nextInt(10) == 0 ? random.nextInt(150) : random.nextInt(4);
      RateInterval interval =
          driver
              .playRound(
                  Math.max(dayCount, 1 - round),
                  Math.exp(3 * random.nextGaussian()),
                  Math.exp(2 * random.nextGaussian()))
              .interval();
      if (interval != null) {
        assertThat(interval.estimate())
            .isBetween(interval.low(), interval.high())
            .isBetween(0.0, 1.0);
        assertThat(interval.priorShare()).isBetween(0.0, 1.0);
      }
      driver.restartGate();
    }
  }

  private static void changeInputs(GateDriver driver, SplittableRandom random) {
    String source = SOURCES.get(random.nextInt(SOURCES.size()));
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> {
        double[] factors =
            random
                .ints(SOURCES.size(), 0, FACTORS.length)
                .mapToDouble(index -> FACTORS[index])
                .toArray();
        driver.labelFactor = (index, _, _) -> factors[index];
      }
      case 3 ->
          driver.resolveChange(
              Cause.FAULT, random.nextBoolean() ? source : null, driver.day - random.nextInt(57));
      case 4 ->
          driver.resolveChange(
              Cause.values()[random.nextInt(3)], random.nextBoolean() ? source : null, null);
      case 5 ->
          driver.setDeclarations(
              Declarations.NONE
                  .withCalendar(
                      source,
                      new ReportCalendar(
                          List.of(DayOfWeek.of(1 + random.nextInt(7))), List.of(driver.day)))
                  .withCoverage(source, new Coverage(random.nextBoolean(), List.of("segment"))));
      case 6 ->
          driver.chargebackWatermarkDay = random.nextBoolean() ? driver.day : Integer.MAX_VALUE;
      case 7 -> driver.retractedShare = random.nextInt(2);
      case 8 -> driver.issuerUnmatched = random.nextBoolean();
      case 9 -> driver.declinedMultiple = random.nextInt(3);
      default -> {}
    }
  }
}
