package labeljoin.server.http;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.server.http.json.JsonOutput;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** What a route answers. */
sealed interface Reply {
  String JSON = "application/json";

  /**
   * A reply whose body is known.
   *
   * @param extraHeaders whole header lines, each ending in CRLF
   */
  record Complete(int status, String contentType, String extraHeaders, byte[] body)
      implements Reply {}

  /** A 200 whose body is read chunk by chunk. An exception from it aborts the connection. */
  record Streamed(String contentType, String extraHeaders, Chunks chunks) implements Reply {
    /** Returns this reply, which runs {@code check} after it has read each chunk. */
    Streamed withCheck(Runnable check) {
      return new Streamed(
          contentType,
          extraHeaders,
          new Chunks() {
            @Override
            public byte @Nullable [] readNext() {
              byte[] chunk = chunks.readNext();
              check.run();
              return chunk;
            }

            @Override
            public void close() {
              chunks.close();
            }
          });
    }
  }

  /** The body of a {@link Streamed} reply. */
  interface Chunks extends AutoCloseable {
    /**
     * Blocks for the next chunk, and returns null at the end. An empty one means that none is ready
     * yet.
     */
    byte @Nullable [] readNext();

    @Override
    void close();
  }

  static Complete createBytes(String contentType, byte[] body) {
    return new Complete(200, contentType, "", body);
  }

  static Complete createJson(JsonOutput.Members members) {
    return createBytes(JSON, JsonOutput.encodeObject(members));
  }

  static Complete createError(ServiceException failure) {
    ErrorCode code = failure.getCode();
    return createError(
        code.getHttpStatus(),
        code.name().toLowerCase(Locale.ROOT),
        failure.getReason(),
        failure.getMessage(),
        code == ErrorCode.UNAUTHENTICATED ? "www-authenticate: Bearer\r\n" : "");
  }

  static Complete createError(int status, String code, String message, String extraHeaders) {
    return createError(status, code, "", message, extraHeaders);
  }

  private static Complete createError(
      int status, String code, String reason, String message, String extraHeaders) {
    // Encoding first replaces a lone surrogate that the message quotes from the request.
    byte[] utf8 = message.getBytes(StandardCharsets.UTF_8);
    byte[] body =
        JsonOutput.encodeObject(
            json -> {
              json.writeObjectFieldStart("error");
              json.writeStringField("code", code);
              if (!reason.isEmpty()) {
                json.writeStringField("reason", reason);
              }
              JsonOutput.writeUtf8(json, "message", utf8, utf8.length);
              json.writeEndObject();
            });
    return new Complete(status, JSON, extraHeaders, body);
  }

  /** Reports a bug. It is a 503, since the request may have taken effect. */
  static Complete createInternalError(RuntimeException failure) {
    LoggerFactory.getLogger(Reply.class).error("an HTTP request failed unexpectedly", failure);
    return createError(
        ServiceException.unavailable("internal error; the node's log has the cause"));
  }
}
