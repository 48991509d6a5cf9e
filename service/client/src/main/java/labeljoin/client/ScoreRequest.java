package labeljoin.client;

import java.util.Map;
import labeljoin.api.v1.FeatureKind;
import labeljoin.client.column.Utf8;

/**
 * One payment. A feature that is not set is missing. A setter throws {@link
 * IllegalArgumentException} for a feature of another type. Not thread-safe; do not change it once
 * it is submitted.
 */
public final class ScoreRequest {
  static final int NO_VERSION = -1;

  private static final int MAX_ID_BYTES = 128;
  private static final int MAX_STRING_BYTES = 1024;

  /** Marks a present feature whose value is in {@link #bits}. */
  private static final byte[] NUMBER = new byte[0];

  final FeatureSchema schema;
  final byte[] requestId;
  final long eventTimeMillis;
  final byte[] merchantId;
  final long[] bits;

  /** By feature index: null if missing, otherwise the UTF-8 of a string or {@link #NUMBER}. */
  final byte[][] values;

  int attempt;
  int modelVersion = NO_VERSION;
  boolean imported;
  Map<String, Number> aggregates = Map.of();
  boolean returnsDerivedFeatures;
  int stringByteCount;

  ScoreRequest(FeatureSchema schema, String requestId, long eventTimeMillis, String merchantId) {
    this.schema = schema;
    this.requestId =
        checkLength("requestId", Utf8.encodeText("requestId", requestId), MAX_ID_BYTES);
    this.eventTimeMillis = eventTimeMillis;
    this.merchantId =
        checkLength("merchantId", Utf8.encodeText("merchantId", merchantId), MAX_ID_BYTES);
    bits = new long[schema.getFeatures().size()];
    values = new byte[bits.length][];
  }

  /** Raise it whenever you submit the payment again, so that the examples carry the new reply. */
  public ScoreRequest setAttempt(int attempt) {
    this.attempt = attempt;
    return this;
  }

  /**
   * Names the version that scores an old payment, as a backtest does. The request fails with {@code
   * INVALID_ARGUMENT} if it is not old, and with {@code NOT_FOUND} for an unknown version.
   */
  public ScoreRequest setModelVersion(int modelVersion) {
    if (modelVersion < 0) {
      throw new IllegalArgumentException(
          "modelVersion must not be negative, but is " + modelVersion);
    }
    this.modelVersion = modelVersion;
    return this;
  }

  /** Adds the merchant features and aggregates to the {@link ScoreResult}. */
  public ScoreRequest setReturnDerivedFeatures(boolean returnsDerivedFeatures) {
    this.returnsDerivedFeatures = returnsDerivedFeatures;
    return this;
  }

  /** Marks the payment as history, which gets no decision. */
  public ScoreRequest markImported() {
    imported = true;
    return this;
  }

  /**
   * Marks the payment as history with these values of the cluster's aggregates, by name. Each is a
   * Float, Double or Long, as its aggregate's type requires. Any value needs the scope admin, and a
   * refusal of one fails the requests that are sent with it.
   */
  public ScoreRequest markImported(Map<String, Number> aggregates) {
    aggregates.forEach(
        (name, value) -> {
          if (!(value instanceof Float || value instanceof Double || value instanceof Long)) {
            throw new IllegalArgumentException(
                "aggregate " + name + " must be a Float, Double or Long, but is " + value);
          }
        });
    this.aggregates = Map.copyOf(aggregates);
    return markImported();
  }

  public ScoreRequest setFloat32(int index, float value) {
    return setBits(index, FeatureKind.FEATURE_KIND_FLOAT32, Float.floatToRawIntBits(value));
  }

  public ScoreRequest setFloat32(String name, float value) {
    return setFloat32(schema.getIndex(name), value);
  }

  public ScoreRequest setFloat64(int index, double value) {
    return setBits(index, FeatureKind.FEATURE_KIND_FLOAT64, Double.doubleToRawLongBits(value));
  }

  public ScoreRequest setFloat64(String name, double value) {
    return setFloat64(schema.getIndex(name), value);
  }

  public ScoreRequest setInt64(int index, long value) {
    return setBits(index, FeatureKind.FEATURE_KIND_INT64, value);
  }

  public ScoreRequest setInt64(String name, long value) {
    return setInt64(schema.getIndex(name), value);
  }

  public ScoreRequest setBool(int index, boolean value) {
    return setBits(index, FeatureKind.FEATURE_KIND_BOOL, value ? 1 : 0);
  }

  public ScoreRequest setBool(String name, boolean value) {
    return setBool(schema.getIndex(name), value);
  }

  /** Sets a string from its UTF-8, which is not copied. */
  public ScoreRequest setString(int index, byte[] utf8) {
    schema.checkKind(index, FeatureKind.FEATURE_KIND_STRING);
    values[index] = checkLength("a string feature", utf8, MAX_STRING_BYTES);
    stringByteCount += utf8.length;
    return this;
  }

  public ScoreRequest setString(int index, String value) {
    return setString(index, Utf8.encodeText("a string feature", value));
  }

  public ScoreRequest setString(String name, String value) {
    return setString(schema.getIndex(name), value);
  }

  private ScoreRequest setBits(int index, FeatureKind kind, long value) {
    schema.checkKind(index, kind);
    bits[index] = value;
    values[index] = NUMBER;
    return this;
  }

  /** Returns an upper bound on the request's share of a batch. */
  int getMaxEncodedBytes() {
    return 2 * MAX_ID_BYTES + 43 + (bits.length + aggregates.size()) * 11 + stringByteCount;
  }

  private static byte[] checkLength(String field, byte[] utf8, int maxLength) {
    if (utf8.length > maxLength) {
      throw new IllegalArgumentException(
          field + " has " + utf8.length + " bytes of UTF-8; the limit is " + maxLength);
    }
    return utf8;
  }
}
