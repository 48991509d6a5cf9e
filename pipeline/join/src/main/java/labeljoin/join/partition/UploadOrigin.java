package labeljoin.join.partition;

import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.format.Envelope;
import labeljoin.join.store.ColdFileId;
import org.jspecify.annotations.Nullable;

/**
 * The commit of the metadata that an upload followed. A copy of a cluster's directories has the
 * same cluster id and cut numbers, but not the original's later commits. So this tells whether an
 * object in the bucket is from the cluster's own history.
 *
 * <p>The metadata has the last origin of each controller's term.
 *
 * @param termId random
 * @param sequence counts the term's commits of partitions
 */
public record UploadOrigin(long termId, long sequence) {
  /**
   * Stands for the releases before 0.3.1, whose keys name no origin. Its {@code sequence} is the
   * newest cut at the upgrade.
   */
  public static final long LEGACY_TERM_ID = 0;

  private static final String KEY_PREFIX = JoinMetadata.KEY_PREFIX + "upload-origin.";
  private static final Envelope ENVELOPE = new Envelope("LJUO", 1);
  private static final Pattern NAME_PREFIX = Pattern.compile("t(\\p{XDigit}{16})-(\\d{1,18})-");

  /** Returns null for an upload of a release before 0.3.1. */
  public static @Nullable UploadOrigin parseId(ColdFileId id) {
    Matcher matcher = NAME_PREFIX.matcher(id.uploadName());
    return matcher.lookingAt()
        ? new UploadOrigin(
            HexFormat.fromHexDigitsToLong(matcher.group(1)), Long.parseLong(matcher.group(2)))
        : null;
  }

  public static List<UploadOrigin> readAll(Map<String, byte[]> metadata) {
    return metadata.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(KEY_PREFIX))
        .map(entry -> ENVELOPE.decode(entry.getValue(), UploadOrigin.class))
        .toList();
  }

  /** Adds this origin, unless {@code metadata} has a later one of its term. */
  public void addTo(Map<String, byte[]> metadata) {
    metadata.merge(
        KEY_PREFIX + HexFormat.of().toHexDigits(termId),
        ENVELOPE.encode(this),
        (stored, added) ->
            ENVELOPE.decode(stored, UploadOrigin.class).sequence > sequence ? stored : added);
  }

  /** Returns what the name of an upload with this origin starts with. */
  public String formatNamePrefix() {
    return "t" + HexFormat.of().toHexDigits(termId) + "-" + sequence + "-";
  }
}
