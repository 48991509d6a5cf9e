package labeljoin.join.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.join.StoppedPayments;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StoppedPaymentsTest {
  private static final LabelEvent DECLINED = new LabelEvent("p", 10, 0, LabelValue.DECLINED, 0, 0);

  @ParameterizedTest
  @CsvSource({
    "LEGIT, 1, 0, true",
    "FRAUD, 1, 1, true",
    "WITHDRAWN, 1, 1, true",
    "LEGIT, 0, 0, true",
    "FRAUD, 0, 0, true",
    "LEGIT, 0, 1, false",
    "WITHDRAWN, 0, 0, false"
  })
  void onlyItsOwnSourceCorrectsADeclinedLabel(
      LabelValue value, int sourceIndex, int revision, boolean expected) {
    LabelEvent later = new LabelEvent("p", 20, revision, value, sourceIndex, 0);
    for (List<LabelEvent> events : List.of(List.of(DECLINED, later), List.of(later, DECLINED))) {
      LabelResolver resolver = new LabelResolver();
      events.forEach(resolver::addEvent);
      assertThat(resolver.hasDeclinedLabel(0, 10)).isEqualTo(expected);
      assertThat(resolver.hasDeclinedLabel(0, 9)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "DECLINED WITHDRAWN FRAUD, false",
    "DECLINED WITHDRAWN LEGIT, false",
    "DECLINED FRAUD WITHDRAWN FRAUD, false",
    "DECLINED WITHDRAWN DECLINED FRAUD, true"
  })
  void aWithdrawalHoldsUntilTheNextDeclinedLabel(String values, boolean expected) {
    LabelResolver resolver = new LabelResolver();
    long labelTime = 0;
    for (String value : values.split(" ", -1)) {
      resolver.addEvent(new LabelEvent("p", ++labelTime, 0, LabelValue.valueOf(value), 0, 0));
    }
    assertThat(resolver.hasDeclinedLabel(0, 10)).isEqualTo(expected);
  }

  @Test
  void aDeclineByThePolicyNeedsNoLabel() {
    assertThat(StoppedPayments.isStopped(Decisions.pack(false, 0), false)).isTrue();
    assertThat(StoppedPayments.isStopped(Decisions.pack(false, 0.05f), false)).isTrue();
    assertThat(StoppedPayments.isStopped(Decisions.pack(true, 0.05f), false)).isFalse();
    assertThat(StoppedPayments.isStopped(Decisions.NONE, false)).isFalse();
  }
}
