package labeljoin.control.admin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Codec;
import labeljoin.core.record.PolicySchedule;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.NodeContext;

/**
 * Decides whether a timed change of the schema that an earlier term left unfinished stays. It does
 * if a scorer has learned of it, and is undone otherwise.
 */
final class SchemaRecovery {
  private static final long FETCH_TIMEOUT_MILLIS = 500;
  private static final long RETRY_DELAY_MILLIS = 100;

  private SchemaRecovery() {}

  /** Returns the schema to continue with, given those before and after the change. */
  static CompletableFuture<Schema> recoverSchema(
      ControllerTerm term, Schema previous, Schema changed) {
    return isUnannounced(term, changed)
        .thenApply(unannounced -> unannounced ? undoChange(previous, changed) : changed);
  }

  /**
   * Returns {@code previous}, with changes that cancel out. Scorers take the schema with more
   * changes for the newer one.
   */
  private static Schema undoChange(Schema previous, Schema changed) {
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
   * Returns whether no scorer has the last change of {@code schema}. It waits until one has it, or
   * scorers of two zones answer.
   */
  private static CompletableFuture<Boolean> isUnannounced(ControllerTerm term, Schema schema) {
    NodeContext context = term.getContext();
    Membership membership = term.get(StateKeys.MEMBERSHIP);
    List<NodeSpec> scorers =
        membership == null
            ? context.getCluster().getInitialNodes(Role.SCORER)
            : membership.getMembers(Role.SCORER).stream().map(Membership.Member::spec).toList();
    long requiredZoneCount = Math.min(2, scorers.stream().map(NodeSpec::zone).distinct().count());
    Set<String> answeringZones = new HashSet<>();
    Set<String> holderIds = new HashSet<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeSpec scorer : scorers) {
      calls.add(
          context
              .getNetwork()
              .call(
                  scorer.id(),
                  AgentProtocol.FETCH_STATE_ENTRIES,
                  new AgentProtocol.KnownVersions(Map.of()),
                  FETCH_TIMEOUT_MILLIS,
                  term.getLoop())
              .thenAccept(
                  update -> {
                    answeringZones.add(scorer.zone());
                    if (update.stateEntries().stream()
                        .filter(entry -> entry.name().equals(StateKeys.SCHEMA.name()))
                        .map(entry -> Codec.decode(entry.content(), Schema.class))
                        .anyMatch(schema::equals)) {
                      holderIds.add(scorer.id());
                    }
                  }));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle((_, _) -> !holderIds.isEmpty() || answeringZones.size() >= requiredZoneCount)
        .thenCompose(
            conclusive ->
                conclusive
                    ? CompletableFuture.completedFuture(holderIds.isEmpty())
                    : term.getLoop()
                        .createDelay(RETRY_DELAY_MILLIS)
                        .thenCompose(_ -> isUnannounced(term, schema)));
  }
}
