package labeljoin.cli.common;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import labeljoin.connectors.payment.PaymentTable;
import labeljoin.connectors.table.NumberParser;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Which columns of a table of payments hold what, and how they are spelled. */
public final class PaymentOptions {
  @Option(
      names = "--time-column",
      defaultValue = "event_time",
      paramLabel = "NAME",
      description =
          "The payment's time. Repeat it if the date, time of day or zone has its own column.")
  private List<String> time = new ArrayList<>();

  @Option(
      names = "--label-column",
      defaultValue = "label",
      paramLabel = "NAME",
      description = "The outcome: fraud or 1, legit or 0, declined, or empty.")
  private String label;

  @Option(
      names = "--label-time-column",
      paramLabel = "NAME",
      description = "When the label became known. Repeat it like --time-column.")
  private @Nullable List<String> labelTime;

  @Option(
      names = "--id-column",
      paramLabel = "NAME",
      description =
          "The request id, unique for replay. Default: request_id, or for replay the row's number.")
  private @Nullable String id;

  @Option(
      names = "--merchant-column",
      paramLabel = "NAME",
      description = "The merchant's id. Default: merchant_id, or for replay one merchant.")
  private @Nullable String merchant;

  @Option(
      names = "--exclude",
      split = ",",
      paramLabel = "NAME",
      description =
          "Columns that are not features. All others are, or those that a given cluster has.")
  private @Nullable List<String> excluded;

  @Option(
      names = "--string-columns",
      split = ",",
      paramLabel = "NAME",
      description = "Features that are strings although they look like numbers, such as codes.")
  private @Nullable List<String> strings;

  @Mixin private final TableOptions table = new TableOptions();

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "For ambiguous numbers: point or comma.")
  private NumberParser.DecimalMark decimalMark = NumberParser.DecimalMark.AUTO;

  public TableOptions getTableOptions() {
    return table;
  }

  public boolean hasLabelTimes() {
    return labelTime != null;
  }

  /** Returns the mapping in which an id or merchant column that is not named does not exist. */
  public PaymentTable.Mapping createReplayMapping() {
    return createMapping(id, merchant, labelTime, null);
  }

  /** Returns the mapping in which a column that is not named has the name of the API's field. */
  public PaymentTable.Mapping createImportMapping(@Nullable String sourceColumn) {
    return createMapping(
        Objects.requireNonNullElse(id, "request_id"),
        Objects.requireNonNullElse(merchant, "merchant_id"),
        Objects.requireNonNullElse(labelTime, List.of("label_time")),
        sourceColumn);
  }

  private PaymentTable.Mapping createMapping(
      @Nullable String idColumn,
      @Nullable String merchantColumn,
      @Nullable List<String> labelTimeColumns,
      @Nullable String sourceColumn) {
    return new PaymentTable.Mapping(
        table.createTimeColumns(time),
        idColumn,
        merchantColumn,
        label,
        labelTimeColumns == null ? null : table.createTimeColumns(labelTimeColumns),
        sourceColumn,
        Objects.requireNonNullElse(excluded, List.of()),
        Objects.requireNonNullElse(strings, List.of()),
        decimalMark);
  }
}
