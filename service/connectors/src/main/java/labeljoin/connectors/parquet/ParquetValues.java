package labeljoin.connectors.parquet;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.jspecify.annotations.Nullable;

/** Turns Parquet's values into the text that a delimited file would have for them. */
final class ParquetValues {
  private static final long EPOCH_JULIAN_DAY = 2_440_588;

  private ParquetValues() {}

  static String formatValue(Object value, PrimitiveType type) {
    Temporal timestamp = findTimestamp(value, type);
    if (timestamp != null) {
      return timestamp.toString();
    }
    return switch (type.getLogicalTypeAnnotation()) {
      case DateLogicalTypeAnnotation _ -> LocalDate.ofEpochDay((Integer) value).toString();
      case TimeLogicalTypeAnnotation time ->
          LocalTime.MIDNIGHT
              .plus(((Number) value).longValue(), ChronoUnit.valueOf(time.getUnit().name()))
              .toString();
      case DecimalLogicalTypeAnnotation decimal -> {
        BigInteger digits =
            value instanceof Binary bytes
                ? new BigInteger(bytes.getBytes())
                : BigInteger.valueOf(((Number) value).longValue());
        BigDecimal number = new BigDecimal(digits, decimal.getScale());
        // Warehouses export integer ids with a scale.
        BigDecimal shortest = number.stripTrailingZeros();
        yield (shortest.scale() <= 0 ? shortest : number).toPlainString();
      }
      case IntLogicalTypeAnnotation integer when !integer.isSigned() ->
          value instanceof Long wide
              ? Long.toUnsignedString(wide)
              : Integer.toUnsignedString((Integer) value);
      case UUIDLogicalTypeAnnotation _ -> type.stringifier().stringify((Binary) value);
      case Float16LogicalTypeAnnotation _ ->
          Float.toString(Float.float16ToFloat(((Binary) value).get2BytesLittleEndian()));
      case null, default ->
          value instanceof Binary bytes ? bytes.toStringUsingUTF8() : value.toString();
    };
  }

  /** Returns whether {@code text}, the formatted {@code value}, can serve as an id. */
  static boolean isExact(@Nullable Object value, String text) {
    return switch (value) {
      case Float _, Double _ -> false;
      case Binary bytes -> text.indexOf('\ufffd') < 0 || Binary.fromString(text).equals(bytes);
      case null, default -> true;
    };
  }

  /**
   * Returns null unless {@code type} is a timestamp. One that is not an instant has no zone, so
   * {@code --time-zone} applies to it.
   */
  static @Nullable Temporal findTimestamp(Object value, PrimitiveType type) {
    if (type.getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation timestamp) {
      Instant time =
          Instant.EPOCH.plus(
              (Long) value,
              switch (timestamp.getUnit()) {
                case MILLIS -> ChronoUnit.MILLIS;
                case MICROS -> ChronoUnit.MICROS;
                case NANOS -> ChronoUnit.NANOS;
              });
      return timestamp.isAdjustedToUTC()
          ? time
          : LocalDateTime.ofEpochSecond(time.getEpochSecond(), time.getNano(), ZoneOffset.UTC);
    } else if (type.getPrimitiveTypeName() != PrimitiveType.PrimitiveTypeName.INT96) {
      return null;
    }
    // Spark and Hive write timestamps in this way.
    NanoTime time = NanoTime.fromBinary((Binary) value);
    return Instant.ofEpochSecond(
        (time.getJulianDay() - EPOCH_JULIAN_DAY) * 86_400, time.getTimeOfDayNanos());
  }
}
