package labeljoin.control.agent;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.AgentProtocol.KnownVersions;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.Codec;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import org.jspecify.annotations.Nullable;

/** Reads a view from the durable state entries of another node's agent. */
public final class PeerViewClient implements PeerViewReader {
  private final Network network;

  public PeerViewClient(Network network) {
    this.network = network;
  }

  @Override
  public CompletableFuture<View> readView(String nodeId, EventLoop replyLoop) {
    return network
        .call(
            nodeId,
            AgentProtocol.FETCH_STATE_ENTRIES,
            new KnownVersions(Map.of()),
            Timeouts.NODE_DOWN_MILLIS,
            replyLoop)
        .thenApply(PeerViewClient::decodeView);
  }

  private static View decodeView(Update update) {
    Membership membership = findValue(update, StateKeys.MEMBERSHIP);
    return new View(
        findValue(update, StateKeys.REPLICA_GROUPS),
        membership == null
            ? List.of()
            : membership.members().stream().map(Membership.Member::spec).toList(),
        update.groupsConfirmed());
  }

  private static <T> @Nullable T findValue(Update update, StateKey<T> stateKey) {
    return update.stateEntries().stream()
        .filter(entry -> entry.name().equals(stateKey.name()))
        .findFirst()
        .map(entry -> Codec.decode(entry.content(), stateKey.type()))
        .orElse(null);
  }
}
