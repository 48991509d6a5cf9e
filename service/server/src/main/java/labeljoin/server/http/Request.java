package labeljoin.server.http;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.request.FieldNames;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;

/** A request as a route sees it. The accessors refuse a malformed value, naming its field. */
final class Request {
  private static final Pattern DIGITS = Pattern.compile("[0-9]+");
  private static final FieldNames QUERY_FIELDS =
      new FieldNames(
          0,
          "window",
          "cut",
          "from_time",
          "to_time",
          "shard",
          "shard_count",
          "after_cut",
          "after_version",
          "limit",
          "source");

  final ByteWriter body;
  final Authorizer.Grant grant;
  private final String encodedPathParameter;
  private final Map<String, List<String>> query = new HashMap<>();

  Request(
      String encodedPathParameter, String encodedQuery, ByteWriter body, Authorizer.Grant grant) {
    this.encodedPathParameter = encodedPathParameter;
    this.body = body;
    this.grant = grant;
    int seenMask = 0;
    for (String pair : encodedQuery.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      String name = decodePercent("the query", parts[0]);
      seenMask = QUERY_FIELDS.markSeen(seenMask, name);
      query
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(parts.length < 2 ? "" : decodePercent(name, parts[1]));
    }
  }

  String getPathString(String field) {
    return decodePercent(field, encodedPathParameter);
  }

  long getPathNumber(String field) {
    return parseNumber(field, getPathString(field));
  }

  /** Returns the model version in the path. One beyond the range of an int does not exist. */
  int getPathVersion() {
    return Math.clamp(getPathNumber("version"), 0, Integer.MAX_VALUE);
  }

  Set<String> listNames() {
    return query.keySet();
  }

  /** Returns each value of a parameter that may repeat. */
  List<String> listStrings(String name) {
    return query.getOrDefault(name, List.of());
  }

  @Nullable String findString(String name) {
    return query.containsKey(name) ? listStrings(name).getLast() : null;
  }

  @Nullable String getString(String name) {
    return findString(name);
  }

  String getRequiredString(String name) {
    String value = getString(name);
    if (value == null) {
      throw ServiceException.invalid(name + " is required");
    }
    return value;
  }

  @Nullable Long findNumber(String name) {
    String value = findString(name);
    return value == null ? null : parseNumber(name, value);
  }

  int getInt(String name, int defaultValue) {
    Long value = findNumber(name);
    if (value != null && value > Integer.MAX_VALUE) {
      throw ServiceException.invalid(name + " must be at most " + Integer.MAX_VALUE);
    }
    return value == null ? defaultValue : value.intValue();
  }

  boolean getFlag(String name) {
    String value = Objects.requireNonNullElse(findString(name), "false");
    if (!value.equals("true") && !value.equals("false")) {
      throw ServiceException.invalid(name + " must be true or false");
    }
    return value.equals("true");
  }

  /** Returns the conditions of a command: its {@code deadline}, and its token. */
  CommandGuard createGuard() {
    return grant.createGuard(getTime("deadline", CommandGuard.NO_DEADLINE));
  }

  long getTime(String name, long defaultValue) {
    return Objects.requireNonNullElse(findTime(name), defaultValue);
  }

  @Nullable Long findTime(String name) {
    String value = findString(name);
    return value == null ? null : Times.parseTime(name, value);
  }

  /** Saturates, so that a huge cut or version is an unknown one. */
  private static long parseNumber(String field, String text) {
    if (!DIGITS.matcher(text).matches()) {
      throw ServiceException.invalid(
          field + " must be an integer from 0, not " + ServiceException.quoteName(text));
    }
    return new BigInteger(text).min(BigInteger.valueOf(Long.MAX_VALUE)).longValue();
  }

  /** Decodes strictly. A plus sign stays one, since ids and time offsets contain it. */
  private static String decodePercent(String field, String encoded) {
    ByteBuffer bytes = ByteBuffer.allocate(encoded.length());
    try {
      for (int index = 0; index < encoded.length(); index++) {
        if (encoded.charAt(index) == '%') {
          bytes.put((byte) HexFormat.fromHexDigits(encoded, index + 1, index + 3));
          index += 2;
        } else {
          bytes.put((byte) encoded.charAt(index));
        }
      }
      return StandardCharsets.UTF_8.newDecoder().decode(bytes.flip()).toString();
    } catch (IllegalArgumentException
        | IndexOutOfBoundsException
        | java.nio.charset.CharacterCodingException e) {
      throw ServiceException.invalid(field + " must be percent-encoded UTF-8");
    }
  }
}
