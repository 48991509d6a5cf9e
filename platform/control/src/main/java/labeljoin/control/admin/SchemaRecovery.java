package labeljoin.control.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Codec;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.NodeContext;

/**
 * Decides whether a timed change of the schema that an earlier term left unfinished stays. It is
 * undone only if no scorer can have served it; see {@link DeliveryPoll}.
 */
final class SchemaRecovery {
  private static final long RETRY_DELAY_MILLIS = 100;

  private SchemaRecovery() {}

  /** Returns the schema to continue with, given those before and after the change. */
  static CompletableFuture<Schema> recoverSchema(
      ControllerTerm term, Schema previous, Schema changed) {
    return isUnserved(term, changed)
        .thenApply(isUnserved -> isUnserved ? undoChange(previous, changed) : changed);
  }

  /**
   * Returns {@code previous}, with changes that cancel out. Scorers take the schema with more
   * changes for the newer one.
   */
  static Schema undoChange(Schema previous, Schema changed) {
    List<Schema.Feature> result = new ArrayList<>();
    for (Schema.Feature feature : previous.features()) {
      List<Long> times = new ArrayList<>(feature.changeTimes());
      int addedCount = changed.features().get(result.size()).changeTimes().size() - times.size();
      times.addAll(
          Collections.nCopies(2 * addedCount, times.isEmpty() ? Times.NONE : times.getLast()));
      result.add(feature.withRetirement(feature.retired(), times));
    }
    return new Schema(
        result,
        new PolicySchedule(previous.policies().entries(), changed.policies().changeCount() + 1),
        previous.configChanges());
  }

  /**
   * Returns whether no scorer has served the last change of {@code schema}. It waits until one has
   * it, or scorers of two zones answer. It waits for no further scorer, since the term that removes
   * a dead one starts afterwards.
   */
  private static CompletableFuture<Boolean> isUnserved(ControllerTerm term, Schema schema) {
    NodeContext context = term.getContext();
    Membership membership = term.get(StateKeys.MEMBERSHIP);
    List<NodeSpec> scorers =
        membership == null
            ? context.getCluster().getInitialNodes(Role.SCORER)
            : membership.getMembers(Role.SCORER).stream().map(Membership.Member::spec).toList();
    // This term has not read the groups yet.
    List<ReplicaGroups> groups =
        new ArrayList<>(List.of(ReplicaGroups.createInitial(context.getCluster())));
    return DeliveryPoll.pollScorers(
            scorers,
            nodeId ->
                context
                    .getNetwork()
                    .call(
                        nodeId,
                        AgentProtocol.FETCH_STATE_ENTRIES,
                        new AgentProtocol.KnownVersions(Map.of()),
                        DeliveryPoll.TIMEOUT_MILLIS,
                        term.getLoop())
                    .thenApply(
                        update -> {
                          decodeValues(update, StateKeys.REPLICA_GROUPS).forEach(groups::add);
                          return decodeValues(update, StateKeys.SCHEMA).anyMatch(schema::equals);
                        }))
        .thenCompose(
            poll ->
                poll.hasHolder() || poll.isAnsweredInTwoZones()
                    ? CompletableFuture.completedFuture(
                        poll.isUnserved(
                            Collections.max(
                                groups, Comparator.comparingLong(ReplicaGroups::version))))
                    : term.getLoop()
                        .createDelay(RETRY_DELAY_MILLIS)
                        .thenCompose(_ -> isUnserved(term, schema)));
  }

  private static <T> Stream<T> decodeValues(AgentProtocol.Update update, StateKey<T> stateKey) {
    return update.stateEntries().stream()
        .filter(entry -> entry.name().equals(stateKey.name()))
        .map(entry -> Codec.decode(entry.content(), stateKey.type()));
  }
}
