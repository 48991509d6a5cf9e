package labeljoin.evaluation;

import java.util.List;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.Window;

/** A treatment of delayed labels. */
public enum Method {
  PRODUCT("labeljoin"),
  ORACLE("oracle, instant labels"),
  FRESH_WINDOW("1-day window alone"),
  MATURE_ONLY("mature labels alone"),
  FAKE_NEGATIVES("fake-negative weighting");

  private static final Window INSTANT_WINDOW = new Window("0s", 0);
  private static final Window FRESH_DAY_WINDOW = new Window("1d", 86_400_000);

  private final String title;

  Method(String title) {
    this.title = title;
  }

  public String getTitle() {
    return title;
  }

  /** Returns {@code config} with the windows that this method trains on. */
  PipelineConfig selectWindows(PipelineConfig config) {
    List<Window> windows =
        switch (this) {
          case PRODUCT -> config.windows();
          case ORACLE, FAKE_NEGATIVES -> List.of(INSTANT_WINDOW);
          case FRESH_WINDOW -> List.of(FRESH_DAY_WINDOW);
          case MATURE_ONLY -> List.of(config.windows().getLast());
        };
    return new PipelineConfig(
        config.clockOrigin(),
        config.clockSpeed(),
        config.initialSchema(),
        config.labelSources(),
        windows,
        config.retentionMillis(),
        config.dedupeWindowMillis(),
        config.trainingIntervalMillis(),
        config.completenessThreshold(),
        config.delayPrior());
  }

  /** Returns the deliveries that this method sees of a payment's labels. */
  List<PaymentStream.Delivery> adaptDeliveries(
      List<PaymentStream.Delivery> deliveries, long eventTime) {
    if (deliveries.isEmpty() || (this != ORACLE && this != FAKE_NEGATIVES)) {
      return deliveries;
    }
    // Dating every label at its payment makes it count in the instant window once it is delivered.
    return deliveries.stream()
        .map(
            delivery -> {
              LabelEvent event = delivery.event();
              return new PaymentStream.Delivery(
                  new LabelEvent(
                      event.requestId(),
                      eventTime,
                      event.revision(),
                      event.value(),
                      event.sourceIndex(),
                      event.partition()),
                  this == ORACLE ? eventTime : delivery.deliveryTime());
            })
        .toList();
  }

  OnlineLearner createLearner(PipelineConfig config) {
    return switch (this) {
      case PRODUCT, ORACLE, FRESH_WINDOW, MATURE_ONLY -> new ProductLearner(config);
      case FAKE_NEGATIVES -> new FakeNegativeLearner(config);
    };
  }
}
