package labeljoin.core.cut;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import labeljoin.core.format.Codec;
import labeljoin.core.log.Segment;

/**
 * A numbered prefix of the log.
 *
 * @param segments what this cut adds to the previous one, in "first logged" order
 * @param previousHash the {@link #computeHash} of the previous cut; 0 for cut 1
 */
public record Cut(CutSummary summary, List<Segment> segments, long previousHash) {
  public long computeHash() {
    HashStream64 stream = Hashing.komihash5_0().hashStream();
    stream
        .putLong(previousHash)
        .putLong(summary.number())
        .putLong(summary.time())
        .putLongArray(summary.frontiers())
        .putLongArray(summary.watermarks());
    if (summary.expiryLag() != 0) {
      stream.putLong(summary.expiryLag());
    }
    if (!summary.sourceProgress().equals(SourceProgress.NONE)) {
      stream.putByteArray(Codec.encode(summary.sourceProgress()));
    }
    if (summary.expiry() != null) {
      stream.putLong(summary.expiry().time()).putLong(summary.expiry().completeTime());
    }
    if (summary.configVersion() != 0) {
      stream.putInt(summary.configVersion());
    }
    if (summary.protocolVersion() != 0) {
      stream.putInt(summary.protocolVersion());
    }
    for (Segment segment : segments) {
      stream
          .putString(segment.streamId())
          .putLong(segment.startOffset())
          .putLong(segment.endOffset());
    }
    return stream.getAsLong();
  }
}
