package labeljoin.workload.client;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one payment for one {@link Protocol}. Most features are floats, so the bytes that precede
 * each float are prebuilt. Not thread-safe.
 */
abstract class RequestEncoder {
  byte[] bytes = new byte[4096];
  int size;

  /** The features for which {@link #floatPrefixes} was built. */
  private List<Pipeline.Feature> features = List.of();

  private byte[][] floatPrefixes = {};

  /** Names {@code modelVersion} in the request, unless it is null. */
  final byte[] encodeRequest(ScoreRequest request, @Nullable Integer modelVersion) {
    size = 0;
    writeRequest(request, modelVersion);
    return Arrays.copyOf(bytes, size);
  }

  abstract void writeRequest(ScoreRequest request, @Nullable Integer modelVersion);

  abstract void writeFeature(String name, Object value);

  /** Writes what precedes {@link #writeFloat} in a feature. */
  abstract void writeFloatPrefix(String name);

  abstract void writeFloat(float value);

  @SuppressWarnings("ReferenceEquality") // All requests of a run share one list.
  final void writeFeatures(Map<String, Object> valuesByName) {
    if (!(valuesByName instanceof FeatureMap map)) {
      valuesByName.forEach(this::writeFeature);
      return;
    }
    if (map.getFeatures() != features) {
      buildPrefixes(map.getFeatures());
    }
    FeatureMap.Values values = map.getValuesByIndex();
    for (int index = 0; index < floatPrefixes.length; index++) {
      float number = values.getFloat(index);
      if (Float.isFinite(number)) {
        writeBytes(floatPrefixes[index]);
        writeFloat(number);
      } else {
        Object value = values.getValue(index);
        if (value != null) {
          writeFeature(features.get(index).name(), value);
        }
      }
    }
  }

  final void writeBytes(byte[] source) {
    reserveBytes(source.length);
    System.arraycopy(source, 0, bytes, size, source.length);
    size += source.length;
  }

  final void writeUtf8(String text) {
    writeBytes(text.getBytes(StandardCharsets.UTF_8));
  }

  final void reserveBytes(int byteCount) {
    if (size + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (size + byteCount));
    }
  }

  private void buildPrefixes(List<Pipeline.Feature> newFeatures) {
    features = newFeatures;
    floatPrefixes = new byte[features.size()][];
    int start = size;
    for (int index = 0; index < floatPrefixes.length; index++) {
      writeFloatPrefix(features.get(index).name());
      floatPrefixes[index] = Arrays.copyOfRange(bytes, start, size);
      size = start;
    }
  }
}
