package labeljoin.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import org.junit.jupiter.api.Test;

class DeliveryPollTest {
  /** Two members of one group have served the change, and any scorers are silent. */
  @Test
  void aServedChangeIsNeverUnservedAndOneSilentZoneBlocksNoDecision() {
    for (long seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<NodeSpec> scorers = new ArrayList<>();
      List<Group> groups = new ArrayList<>();
      for (int groupId = random.nextInt(4); groupId >= 0; groupId--) {
        List<String> nodeIds = List.of("a" + groupId, "b" + groupId, "c" + groupId);
        groups.add(new Group(groupId, nodeIds, ReplicaGroups.State.ACCEPTING));
        for (String nodeId : nodeIds) {
          scorers.add(
              new NodeSpec(nodeId, nodeId.substring(0, 1), List.of(Role.SCORER), "host", 7000));
        }
      }
      List<String> holderIds = new ArrayList<>(groups.get(random.nextInt(groups.size())).nodeIds());
      String silentZone = holderIds.remove(random.nextInt(3)).substring(0, 1);

      DeliveryPoll served =
          DeliveryPoll.pollScorers(
                  scorers, nodeId -> createAnswer(random.nextBoolean(), holderIds.contains(nodeId)))
              .resultNow();
      DeliveryPoll unserved =
          DeliveryPoll.pollScorers(
                  scorers, nodeId -> createAnswer(nodeId.startsWith(silentZone), false))
              .resultNow();

      assertThat(served.isUnserved(new ReplicaGroups(groups))).as("seed %d", seed).isFalse();
      assertThat(unserved.isUnserved(new ReplicaGroups(groups))).as("seed %d", seed).isTrue();
    }
  }

  private static CompletableFuture<Boolean> createAnswer(boolean isSilent, boolean hasChange) {
    return isSilent
        ? CompletableFuture.failedFuture(ServiceException.unavailable("timeout"))
        : CompletableFuture.completedFuture(hasChange);
  }
}
