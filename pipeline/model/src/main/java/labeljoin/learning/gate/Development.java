package labeljoin.learning.gate;

import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;

/**
 * The frauds that a unit of exposure gets at level 1 within the longest window.
 *
 * <p>Delays that too few payments have reached are completed with {@code training.delay_prior},
 * scaled in two ways: to all observed delays (the Cape Cod method), and to their later half. The
 * sources that report in that half get those labels.
 *
 * @param lowRates with {@code highRates}, by source: under the lower and the higher scale
 * @param priorShare the share of the prior's fraud whose delay is not observed
 * @param logError the sampling error of the rates' logarithm
 */
record Development(double[] lowRates, double[] highRates, double priorShare, double logError) {
  /**
   * {@code sourceIndexes} are the sources whose labels are expected, and {@code fraudShares}, by
   * source, the shares of those that add a fraud.
   */
  static Development compute(
      PipelineConfig config,
      List<DelayCurve> curves,
      List<Integer> sourceIndexes,
      double[] fraudShares) {
    int delayCount = curves.getFirst().getRates().length;
    List<double[]> usualRates = curves.stream().map(DelayCurve::getUsualRates).toList();
    // A changed source will never show the rest of its former curve.
    List<DelayCurve> unchanged =
        sourceIndexes.stream().map(curves::get).filter(curve -> curve.getChange() == null).toList();
    List<DelayCurve> observing =
        unchanged.isEmpty() ? sourceIndexes.stream().map(curves::get).toList() : unchanged;
    double[] exposures =
        IntStream.range(0, delayCount)
            .mapToDouble(
                delay ->
                    observing.stream()
                        .mapToDouble(curve -> curve.getExposure(delay))
                        .min()
                        .orElse(0))
            .toArray();
    double observedRate =
        IntStream.range(0, delayCount)
            .filter(delay -> exposures[delay] > 0)
            .mapToDouble(
                delay ->
                    sourceIndexes.stream()
                        .mapToDouble(source -> usualRates.get(source)[delay])
                        .sum())
            .sum();
    long laterDelay =
        IntStream.range(0, delayCount)
                .filter(delay -> exposures[delay] * observedRate >= Nowcast.MIN_FRAUD_COUNT)
                .count()
            / 2;
    double[] rates = new double[curves.size()];
    double[] laterRates = new double[curves.size()];
    double rate = 0;
    double laterRate = Double.MIN_NORMAL;
    double share = Double.MIN_NORMAL;
    double laterShare = 0;
    double variance = 0;
    for (int delay = 0; delay < delayCount; delay++) {
      double count = exposures[delay] * observedRate;
      double credibility =
          count * count / (count * count + Nowcast.MIN_FRAUD_COUNT * Nowcast.MIN_FRAUD_COUNT);
      double later = delay >= laterDelay ? 1 : 0;
      double priorShare =
          credibility * (computePriorShare(config, delay) - computePriorShare(config, delay - 1));
      share += priorShare;
      laterShare += later * priorShare;
      for (int source : sourceIndexes) {
        double sourceRate = credibility * fraudShares[source] * usualRates.get(source)[delay];
        rates[source] += sourceRate;
        laterRates[source] += later * sourceRate;
        rate += sourceRate;
        laterRate += later * sourceRate;
        variance +=
            sourceRate == 0
                ? 0
                : credibility
                    * sourceRate
                    / Math.max(exposures[delay], curves.get(source).getExposure(delay));
      }
    }
    // The prior has no share in the later half if the longest window is shorter than a day.
    double[] scales = {rate / share, laterShare > 0 ? laterRate / laterShare : rate / share};
    double tail = (1 - share) / laterRate;
    return new Development(
        addRates(rates, laterRates, tail * Math.min(scales[0], scales[1])),
        addRates(rates, laterRates, tail * Math.max(scales[0], scales[1])),
        1 - share,
        Math.sqrt(variance) / rate);
  }

  /** Returns the low and the high fraud rate at level 1; {@code exposures} are by source. */
  double[] computeRates(double[] exposures) {
    double[] rates = new double[2];
    for (int source = 0; source < exposures.length; source++) {
      rates[0] += exposures[source] * lowRates[source];
      rates[1] += exposures[source] * highRates[source];
    }
    return rates;
  }

  /** Returns the prior's share within {@code delay} days of a payment at noon. */
  private static double computePriorShare(PipelineConfig config, int delay) {
    double windowMillis = (double) config.windows().getLast().lengthMillis();
    return delay < 0
        ? 0
        : config
                .delayPrior()
                .computeShare(Math.min(windowMillis, (delay + 0.5) * DailyCount.DAY_MILLIS))
            / config
                .delayPrior()
                .computeShare(
                    Math.min(
                        windowMillis, (LabelHistory.MAX_DELAY_DAYS + 0.5) * DailyCount.DAY_MILLIS));
  }

  private static double[] addRates(double[] rates, double[] addedRates, double factor) {
    return IntStream.range(0, rates.length)
        .mapToDouble(source -> rates[source] + factor * addedRates[source])
        .toArray();
  }
}
