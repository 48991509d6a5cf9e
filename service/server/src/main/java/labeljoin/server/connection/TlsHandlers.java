package labeljoin.server.connection;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;

/** Creates the TLS handlers of client connections. */
public final class TlsHandlers {
  private TlsHandlers() {}

  /**
   * By default the handler keeps every read buffer of an incomplete record, so a client that sends
   * single bytes would hold a whole buffer for each. This one copies them together.
   */
  public static SslHandler createHandler(SslContext context, ByteBufAllocator allocator) {
    SslHandler handler = context.newHandler(allocator);
    handler.setCumulator(ByteToMessageDecoder.MERGE_CUMULATOR);
    return handler;
  }
}
