package labeljoin.core.cluster;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.TrafficClass;

/**
 * The scorers' answers about a change that takes effect at an event time: a model version, a policy
 * or a retirement. All follow one rule of delivery.
 *
 * <ol>
 *   <li>The controller announces a change only just after scorers of two zones have answered it.
 *   <li>It withdraws an announced change only if no request can have been scored by it.
 * </ol>
 *
 * @param answeringScorers includes {@code holdingScorers}
 * @param holdingScorers those that have the change
 */
public record DeliveryPoll(
    List<NodeSpec> polledScorers, List<NodeSpec> answeringScorers, List<NodeSpec> holdingScorers) {
  /**
   * Says that the committed schema has {@code timedChangeCount} timed changes, of which the last
   * may be effective after {@code time}. A change that is withdrawn raises that count further.
   */
  public record SchemaNotice(int timedChangeCount, long time) {}

  /** From the controller to a scorer, before an announcement. From protocol version 6. */
  public static final Endpoint<SchemaNotice, Endpoint.Empty> NOTIFY_SCHEMA_CHANGE =
      new Endpoint<>(
          "serving.schema-notice",
          1,
          SchemaNotice.class,
          Endpoint.Empty.class,
          TrafficClass.CONTROL);

  public static final long TIMEOUT_MILLIS = 500;

  private static final int QUORUM_SIZE = 2;
  private static final int SAMPLE_COUNT_PER_ZONE = 2;

  /**
   * Completes on the term's loop once every scorer has answered or failed, or two zones hold the
   * change. It never fails.
   *
   * @param hasChange asks one node, within {@link #TIMEOUT_MILLIS}, and completes on that loop
   */
  public static CompletableFuture<DeliveryPoll> pollScorers(
      List<NodeSpec> scorers, Function<String, CompletableFuture<Boolean>> hasChange) {
    List<NodeSpec> answering = new ArrayList<>();
    List<NodeSpec> holding = new ArrayList<>();
    CompletableFuture<Boolean> decided = new CompletableFuture<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (NodeSpec scorer : scorers) {
      calls.add(
          hasChange
              .apply(scorer.id())
              .thenAccept(
                  isHolder -> {
                    answering.add(scorer);
                    if (isHolder && holding.add(scorer) && spansTwoZones(holding)) {
                      decided.complete(true);
                    }
                  }));
    }
    CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> decided.complete(true));
    return decided.thenApply(
        _ -> new DeliveryPoll(scorers, List.copyOf(answering), List.copyOf(holding)));
  }

  /** Returns a few scorers of each zone whose heartbeats arrive, which announcements answer. */
  public static List<NodeSpec> sampleLiveScorers(ControllerTerm term) {
    Map<String, Integer> countsByZone = new HashMap<>();
    List<NodeSpec> scorers = new ArrayList<>();
    Membership membership = Objects.requireNonNull(term.get(StateKeys.MEMBERSHIP));
    for (Membership.Member member : membership.getMembers(Role.SCORER)) {
      if (member.up()
          && !membership.newScorerIds().contains(member.spec().id())
          && countsByZone.merge(member.spec().zone(), 1, Integer::sum) <= SAMPLE_COUNT_PER_ZONE) {
        scorers.add(member.spec());
      }
    }
    return scorers;
  }

  public boolean hasHolder() {
    return !holdingScorers.isEmpty();
  }

  public boolean isHeldInTwoZones() {
    return spansTwoZones(holdingScorers);
  }

  public boolean isAnsweredInTwoZones() {
    return spansTwoZones(answeringScorers);
  }

  /**
   * Returns whether this poll of all scorers shows that none has served the change. A record needs
   * two members of a replica group, and a scorer gives its changes to the peers that it reaches. So
   * one answer from a zone does not speak for that zone's other scorers.
   */
  public boolean isUnserved(ReplicaGroups groups) {
    List<String> silentIds =
        polledScorers.stream()
            .filter(scorer -> !answeringScorers.contains(scorer))
            .map(NodeSpec::id)
            .toList();
    return !hasHolder()
        && isAnsweredInTwoZones()
        && groups.groups().stream()
            .filter(group -> group.state().needsBarrier())
            .allMatch(
                group ->
                    group.nodeIds().stream().filter(silentIds::contains).count() < QUORUM_SIZE);
  }

  private static boolean spansTwoZones(List<NodeSpec> scorers) {
    return scorers.stream().map(NodeSpec::zone).distinct().count() >= QUORUM_SIZE;
  }
}
