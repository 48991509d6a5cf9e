package labeljoin.workload.client;

import java.util.Locale;

/** The protocol that carries writes and bulk reads. */
public enum Protocol {
  HTTP,
  GRPC,

  /** Like {@link #GRPC}, but each payment is a call of {@code Score}. */
  GRPC_UNARY;

  RequestEncoder createEncoder() {
    return switch (this) {
      case HTTP -> new JsonRequestEncoder();
      case GRPC -> new ProtobufRequestEncoder.OneRowBatch();
      case GRPC_UNARY -> new ProtobufRequestEncoder.UnaryPayment();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
