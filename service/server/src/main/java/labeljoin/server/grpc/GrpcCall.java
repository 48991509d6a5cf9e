package labeljoin.server.grpc;

/** Serves one call. Its methods run on the event loop of its {@link GrpcStream}. */
interface GrpcCall {
  /** Returns whether the call has exactly one request, which it gets once the input has ended. */
  boolean hasOneRequest();

  /** Returns whether the call holds a permit of its own for as long as its replies are unread. */
  default boolean isStreamedRead() {
    return false;
  }

  /** While this is false, flow control holds the requests back; see {@link GrpcStream#resume}. */
  default boolean acceptsMessage() {
    return true;
  }

  /** Takes a request, whose bytes are valid only during this call. It may throw a refusal. */
  void onMessage(byte[] array, int offset, int length, boolean compressed);

  default void onHalfClose() {}

  /**
   * The input has failed, and no further request follows. {@code closeStream} reports the failure,
   * so a call runs it once it has answered the earlier requests.
   */
  default void onInputFailure(Runnable closeStream) {
    closeStream.run();
  }

  /** Returns whether the connection may move to another event loop now. */
  default boolean isQuiescent() {
    return true;
  }

  /** The connection has moved to the event loop of {@code scoring}. */
  default void onMoved(ScoringCalls scoring) {}

  /** Some of the queued replies have been sent. */
  default void onRepliesSent() {}

  /** The stream has ended: by {@link GrpcStream#close} if {@code completed}, else by the client. */
  default void onEnd(boolean completed) {}
}
