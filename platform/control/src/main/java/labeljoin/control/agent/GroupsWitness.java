package labeljoin.control.agent;

import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.core.runtime.RuntimeStore;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether this node's replica groups are as new as all that it has ever stored. A rebooted
 * scorer may then rely on them even within one zone, whose machines may have returned from
 * snapshots together. Used on the agent's loop.
 */
public final class GroupsWitness {
  private static final String NAME = "groups-version";

  private final RuntimeStore runtimeStore;

  /** The newest version since the boot; null until a controller has confirmed one. */
  private @Nullable Version requiredVersion;

  public GroupsWitness(RuntimeStore runtimeStore) {
    this.runtimeStore = runtimeStore;
    requiredVersion = runtimeStore.readValue(NAME, Version.class);
  }

  /**
   * Call it before a heartbeat reports the groups of {@code version} as stored.
   *
   * @param isConfirmed whether the current controller has no newer groups
   */
  public void recordVersion(Version version, boolean isConfirmed) {
    if (requiredVersion == null ? isConfirmed : version.isAfter(requiredVersion)) {
      requiredVersion = version;
      runtimeStore.writeValue(NAME, version);
    }
  }

  public boolean isConfirmed(Version version) {
    return requiredVersion != null && !requiredVersion.isAfter(version);
  }
}
