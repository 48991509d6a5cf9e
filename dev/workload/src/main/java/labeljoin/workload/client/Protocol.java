package labeljoin.workload.client;

import java.util.Locale;
import labeljoin.workload.api.ScoreRequest;
import org.jspecify.annotations.Nullable;

/** The protocol that carries writes and bulk reads. */
public enum Protocol {
  HTTP,
  GRPC,

  /** Like {@link #GRPC}, but each payment is a call of {@code Score}. */
  GRPC_UNARY;

  byte[] encodeRequest(ScoreRequest request, @Nullable Integer modelVersion) {
    if (modelVersion != null && this != HTTP) {
      throw new IllegalArgumentException("modelVersion is sent over HTTP only, not " + this);
    }
    return switch (this) {
      case HTTP -> RequestJson.encodeScore(request, modelVersion);
      case GRPC -> RequestProtobuf.encodeBatch(request);
      case GRPC_UNARY -> RequestProtobuf.encodePayment(request);
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
