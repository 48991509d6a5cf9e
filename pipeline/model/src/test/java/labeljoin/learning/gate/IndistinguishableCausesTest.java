package labeljoin.learning.gate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Pairs of causes with different fraud and the same labels, so that no gate is right for both. */
class IndistinguishableCausesTest {
  /** A payment is fraud if {@code fraudDraw}, which is uniform, is below its fraud rate. */
  private record Payment(int day, boolean inSegment, double fraudDraw, double delayDraw) {}

  /** The true outcome of a payment, and the delay of its fraud label in days. */
  private record PaymentOutcome(boolean fraud, double delay) {}

  private static final int DAY_COUNT = 5;
  private static final double RATE = 0.03;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Payment> payments =
      IntStream.range(0, 50_000)
          .mapToObj(
              index ->
                  new Payment(
                      index % DAY_COUNT,
                      random.nextInt(20) == 0,
                      random.nextDouble(),
                      random.nextDouble()))
          .toList();

  @Test
  void falseLabelsOnASegmentEqualAnAttack() {
    assertSameLabels(
        payment -> drawOutcome(payment, RATE, payment.inSegment() ? 0.9 : RATE),
        payment -> drawHonestOutcome(payment, payment.inSegment() ? 0.9 : RATE));
  }

  @Test
  void proportionalFalseLabelsEqualASurge() {
    assertSameLabels(
        payment -> drawOutcome(payment, RATE, 3 * RATE),
        payment -> drawHonestOutcome(payment, 3 * RATE));
  }

  @Test
  void lostLabelsOfNewPaymentsEqualAFall() {
    assertSameLabels(
        payment -> drawHonestOutcome(payment, RATE / 3),
        payment -> drawOutcome(payment, RATE, RATE / 3));
  }

  @Test
  void slowLabelsEqualLessFraudUntilTheyArrive() {
    assertSameLabels(
        payment -> drawHonestOutcome(payment, RATE / 3),
        payment ->
            payment.fraudDraw() >= RATE / 3 && payment.fraudDraw() < RATE
                ? new PaymentOutcome(true, 30)
                : drawHonestOutcome(payment, RATE));
  }

  @Test
  void aNewMerchantWithOneSourceEqualsARiskierOneUntilASlowSourceReports() {
    assertSameLabels(
        payment -> drawHonestOutcome(payment, payment.inSegment() ? 0.3 : RATE / 10),
        payment ->
            payment.inSegment() && payment.fraudDraw() >= 0.3
                ? new PaymentOutcome(true, 7)
                : drawHonestOutcome(payment, payment.inSegment() ? 0.3 : RATE / 10));
  }

  @Test
  void aHolidayEqualsAnOutageUntilItsLabelsArrive() {
    Function<Double, Function<Payment, PaymentOutcome>> postponeLabels =
        addedDelay ->
            payment -> {
              PaymentOutcome usual = drawHonestOutcome(payment, RATE);
              return payment.day() + usual.delay() < 2
                  ? usual
                  : new PaymentOutcome(usual.fraud(), usual.delay() + addedDelay);
            };
    assertThat(listLabels(postponeLabels.apply(3.0)))
        .isNotEmpty()
        .isEqualTo(listLabels(postponeLabels.apply(Double.POSITIVE_INFINITY)));
  }

  @Test
  void aDeclinedAttackEqualsOneThatHasEnded() {
    assertSameLabels(
        payment -> drawOutcome(payment, RATE, payment.inSegment() ? 0 : RATE),
        payment ->
            payment.inSegment() ? drawOutcome(payment, 0.9, 0) : drawHonestOutcome(payment, RATE));
  }

  private static PaymentOutcome drawHonestOutcome(Payment payment, double fraudRate) {
    return drawOutcome(payment, fraudRate, fraudRate);
  }

  private static PaymentOutcome drawOutcome(Payment payment, double fraudRate, double labelRate) {
    return new PaymentOutcome(
        payment.fraudDraw() < fraudRate,
        payment.fraudDraw() < labelRate ? 3 * payment.delayDraw() : Double.POSITIVE_INFINITY);
  }

  private void assertSameLabels(
      Function<Payment, PaymentOutcome> lessFraud, Function<Payment, PaymentOutcome> moreFraud) {
    assertThat(listLabels(lessFraud)).isNotEmpty().isEqualTo(listLabels(moreFraud));
    assertThat(payments.stream().map(moreFraud).filter(PaymentOutcome::fraud).count())
        .isGreaterThan(2 * payments.stream().map(lessFraud).filter(PaymentOutcome::fraud).count());
  }

  private List<Map.Entry<Payment, Double>> listLabels(Function<Payment, PaymentOutcome> cause) {
    return payments.stream()
        .map(payment -> Map.entry(payment, payment.day() + cause.apply(payment).delay()))
        .filter(label -> label.getValue() < DAY_COUNT)
        .toList();
  }
}
