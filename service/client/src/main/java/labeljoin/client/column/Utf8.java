package labeljoin.client.column;

import java.nio.charset.StandardCharsets;

/** Encodes ids and feature values. */
public final class Utf8 {
  private Utf8() {}

  /** Refuses a lone surrogate, which {@link String#getBytes} would replace by a question mark. */
  public static byte[] encodeText(String field, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw new IllegalArgumentException(field + " contains a lone surrogate");
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
