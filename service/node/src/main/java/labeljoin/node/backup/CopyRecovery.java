package labeljoin.node.backup;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.ClusterAgent;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.control.admin.TokenRegistry;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.AgentProtocol.KnownVersions;
import labeljoin.control.agent.AgentProtocol.StateEntry;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.control.agent.AgentStorage;
import labeljoin.control.agent.Broadcast;
import labeljoin.control.membership.MemberRegistry;
import labeljoin.control.term.Term;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.Tokens;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Disk;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.PositionFile;
import labeljoin.log.LogCoordinator;
import labeljoin.log.LogNode;
import labeljoin.storage.ArchiveNode;
import org.jspecify.annotations.Nullable;

/** Marks a copy of the data directories, and prepares its metadata in its first term. */
public final class CopyRecovery {
  private static final long CALL_TIMEOUT_MILLIS = 2000;
  private static final long RETRY_DELAY_MILLIS = 200;

  private final ClusterAgent agent;
  private @Nullable Term currentTerm;

  public CopyRecovery(ClusterAgent agent) {
    this.agent = agent;
  }

  /**
   * Marks the data directory {@code disk} of a stopped node as a copy, and forgets the positions
   * that expose it as an older one. It may be repeated.
   *
   * @param copyId a new one invalidates what the node has in its runtime store
   */
  public static void markCopy(Disk disk, Disk identityDisk, String copyId) {
    identityDisk.writeAtomically(NodeContext.COPY_MARKER, copyId.getBytes(StandardCharsets.UTF_8));
    LogNode.forgetPosition(identityDisk);
    ArchiveNode.resetPosition(identityDisk, /* isIntact= */ AgentStorage.hasRun(disk));
    PositionFile.clearFile(identityDisk, AgentStorage.POSITION_PATH);
  }

  /** Call it at the start of each term, before any module reads. */
  public CompletableFuture<?> prepareMetadata(Term term) {
    currentTerm = term;
    CompletableFuture<?> imported = MetadataImport.importIfRestored(term);
    return agent.isNewCopy() ? imported.thenCompose(_ -> prepareCopy(term)) : imported;
  }

  /**
   * Implements {@link LogCoordinator.ScorerCheck}. If a scorer has discarded a later schema or
   * later groups, it commits them and ends the term, so that the next one loads them.
   */
  public CompletableFuture<Collection<String>> checkScorers(List<String> nodeIds) {
    Term term = Objects.requireNonNull(currentTerm);
    return Broadcast.callNodes(
            term.getContext(),
            nodeIds,
            AgentProtocol.FETCH_DISCARDED_ENTRIES,
            CALL_TIMEOUT_MILLIS,
            term.getLoop())
        .thenCompose(
            replies -> {
              List<StateEntry> entries =
                  replies.values().stream().flatMap(reply -> reply.values().stream()).toList();
              if (!hasLaterEntry(term, entries)) {
                return CompletableFuture.completedFuture(replies.keySet());
              }
              term.getLoop()
                  .onComplete(
                      adoptEntries(term, entries),
                      _ ->
                          term.end(
                              ServiceException.unavailable(
                                  "a scorer of this copy had a later schema or later log groups")),
                      term::end);
              return new CompletableFuture<>();
            });
  }

  private CompletableFuture<?> prepareCopy(ControllerTerm term) {
    return MemberRegistry.readMembers(term)
        .thenCompose(
            members -> {
              members.forEach(term.getContext().getNetwork()::addNode);
              CompletableFuture<Collection<Update>> result = new CompletableFuture<>();
              fetchUpdates(term, members, new TreeMap<>(), result);
              return result;
            })
        .thenCompose(_ -> MetadataImport.skipCutsOfCopy(term))
        .thenCompose(_ -> adoptEntries(term, agent.getDiscardedEntries()));
  }

  private static CompletableFuture<?> adoptEntries(ControllerTerm term, List<StateEntry> entries) {
    return SchemaRegistry.adoptLaterSchema(term, findNewestValue(entries, StateKeys.SCHEMA))
        .thenCompose(
            _ ->
                LogCoordinator.prepareCopy(
                    term, findNewestValue(entries, StateKeys.REPLICA_GROUPS)));
  }

  private static boolean hasLaterEntry(ControllerTerm term, List<StateEntry> entries) {
    Schema schema = findNewestValue(entries, StateKeys.SCHEMA);
    ReplicaGroups groups = findNewestValue(entries, StateKeys.REPLICA_GROUPS);

    long nextGroupId = Objects.requireNonNull(term.get(StateKeys.REPLICA_GROUPS)).nextGroupId();
    return (schema != null
            && schema.extendsSchema(Objects.requireNonNull(term.get(StateKeys.SCHEMA))))
        || (groups != null && groups.nextGroupId() > nextGroupId);
  }

  private static <T> @Nullable T findNewestValue(List<StateEntry> entries, StateKey<T> stateKey) {
    return entries.stream()
        .filter(entry -> entry.name().equals(stateKey.name()))
        .reduce(StateEntry::selectNewer)
        .map(entry -> Codec.decode(entry.content(), stateKey.type()))
        .orElse(null);
  }

  /**
   * Commits the tokens of a run after the copy was made; only such a run has had the epoch of
   * {@code term}. It does not wait for a scorer, since the next term may be past that epoch.
   */
  private static void adoptLaterTokens(ControllerTerm term, Collection<Update> updates) {
    List<StateEntry> laterEntries =
        updates.stream()
            .flatMap(update -> update.stateEntries().stream())
            .filter(entry -> entry.version().epoch() >= term.getEpoch())
            .toList();
    Tokens tokens = findNewestValue(laterEntries, StateKeys.TOKENS);
    if (tokens != null) {
      // Writes are committed in order, and a failed one ends the term.
      TokenRegistry.adoptLaterTokens(term, tokens);
    }
  }

  /**
   * Completes {@code result} with the state of the reachable {@code members}, once they include a
   * scorer. Without one, no client reaches the cluster.
   */
  private static void fetchUpdates(
      ControllerTerm term,
      List<NodeSpec> members,
      Map<String, Update> updatesByNodeId,
      CompletableFuture<Collection<Update>> result) {
    Network network = term.getContext().getNetwork();
    CompletableFuture<?>[] calls =
        members.stream()
            .map(
                member ->
                    network
                        .call(
                            member.id(),
                            AgentProtocol.FETCH_STATE_ENTRIES,
                            new KnownVersions(Map.of()),
                            CALL_TIMEOUT_MILLIS,
                            term.getLoop())
                        .thenAccept(update -> updatesByNodeId.put(member.id(), update)))
            .toArray(CompletableFuture<?>[]::new);
    Runnable finishAttempt =
        () -> {
          adoptLaterTokens(term, updatesByNodeId.values());
          if (members.stream()
              .anyMatch(
                  member ->
                      member.hasRole(Role.SCORER) && updatesByNodeId.containsKey(member.id()))) {
            result.complete(updatesByNodeId.values());
          } else {
            term.getLoop()
                .scheduleMillis(
                    RETRY_DELAY_MILLIS, () -> fetchUpdates(term, members, updatesByNodeId, result));
          }
        };
    term.getLoop()
        .onComplete(
            CompletableFuture.allOf(calls), _ -> finishAttempt.run(), _ -> finishAttempt.run());
  }
}
