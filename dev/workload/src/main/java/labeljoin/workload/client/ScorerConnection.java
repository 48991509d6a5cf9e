package labeljoin.workload.client;

import io.netty.channel.ChannelPipeline;
import labeljoin.workload.api.ScoreReply;
import org.jspecify.annotations.Nullable;

/** One connection that scores single payments, in one {@link Protocol}. Used on its event loop. */
interface ScorerConnection {
  /** Receives one response. */
  interface ResponseHandler {
    /**
     * Takes the reply, or the failure's description.
     *
     * @param status as in HTTP; 0 if the connection was lost
     */
    void handle(int status, @Nullable ScoreReply reply, String failure);
  }

  /** Adds its handlers. Once connected, it asks whether the scorer is ready. */
  void attach(ChannelPipeline pipeline, ResponseHandler onReadiness);

  /**
   * Sends what {@link RequestEncoder#encodeRequest} returned, in a message and a write of its own.
   */
  void send(byte[] request, ResponseHandler handler);
}
