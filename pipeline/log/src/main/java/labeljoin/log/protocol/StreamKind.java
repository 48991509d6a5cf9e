package labeljoin.log.protocol;

import java.util.Locale;
import labeljoin.core.runtime.Endpoint;

/** A writer has one stream of each kind at a time, so that no kind waits for another. */
public enum StreamKind {
  PREDICTIONS('p', Endpoint.TrafficClass.SCORING),
  LABELS('l', Endpoint.TrafficClass.BULK),
  /** Holds {@link Watermarks} updates. Its ranges are tracked like any other, but enter no cut. */
  WATERMARKS('w', Endpoint.TrafficClass.CONTROL);

  private final char code;
  private final Endpoint.TrafficClass trafficClass;

  StreamKind(char code, Endpoint.TrafficClass trafficClass) {
    this.code = code;
    this.trafficClass = trafficClass;
  }

  char getCode() {
    return code;
  }

  /** Returns whether the write-ahead log limits this kind's share of each commit. */
  public boolean isBulk() {
    return trafficClass == Endpoint.TrafficClass.BULK;
  }

  public Endpoint<LogProtocol.AppendRequest, LogProtocol.AppendReply> createAppendEndpoint() {
    return new Endpoint<>(
        "log.append-" + name().toLowerCase(Locale.ROOT),
        3,
        LogProtocol.AppendRequest.class,
        LogProtocol.AppendReply.class,
        trafficClass);
  }
}
