package labeljoin.core.cluster;

/**
 * A range of protocol versions. A version fixes the messages between nodes and the stored formats.
 * The whole cluster uses one, {@link StateKeys#PROTOCOL_VERSION}, which only {@code upgrade
 * finalize} raises. So a release must support the version of the one before it too, and write no
 * newer format until then.
 */
public record ProtocolVersions(int min, int max) {
  /** The first version that a later release can roll from. Releases up to 0.3.1 had lower ones. */
  public static final int RELEASE_0_4 = 5;

  /** Has the messages and formats that release 0.4.0 cannot read, or would apply differently. */
  public static final int RELEASE_0_4_1 = 6;

  /**
   * What this release supports. For tests of a rolling upgrade, the property makes it act as a
   * later release with the same formats, or keeps a new cluster on the earlier version.
   */
  public static final ProtocolVersions SUPPORTED =
      new ProtocolVersions(
          RELEASE_0_4, Integer.getInteger("labeljoin.protocol.maxVersion", RELEASE_0_4_1));

  public boolean containsVersion(int version) {
    return min <= version && version <= max;
  }

  public boolean overlapsRange(ProtocolVersions other) {
    return min <= other.max && other.min <= max;
  }

  /** Returns why a node with this range cannot be in a cluster that uses {@code version}. */
  public String describeMismatch(int version) {
    return "the cluster uses protocol version %d, and this release supports %s; %s"
        .formatted(
            version,
            this,
            version > max
                ? "start the node with the release that ran `labeljoin upgrade finalize`"
                : "upgrade to each release in between first, and run `labeljoin upgrade finalize`");
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}
