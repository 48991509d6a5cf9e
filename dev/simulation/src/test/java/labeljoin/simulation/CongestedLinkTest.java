package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import labeljoin.core.runtime.Endpoint;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The join's progress while the link to the controller's node fails. */
class CongestedLinkTest {
  private static final long MAX_CUT_GAP_MILLIS = 10_000;

  private final Scenario scenario = new Scenario(1, 3);
  private final String controllerId = scenario.findMachine("controller").getId();

  @Test
  void theJoinContinuesAfterTheLinkHasDied() {
    scenario.simulator.getNetwork().isolate(controllerId);

    assertThat(scenario.measureGaps(40_000).cutMillis()).isLessThan(MAX_CUT_GAP_MILLIS);
  }

  @Test
  @ExpectedToFail(
      value = "core2-7: the controller checks its own node without the network",
      withExceptions = AssertionError.class)
  void theJoinContinuesWhileTheLinkDropsMostLargeMessages() {
    SplittableRandom random = new SplittableRandom(1);
    scenario
        .simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                (senderId.equals(controllerId) || receiverId.equals(controllerId))
                    && random.nextDouble()
                        < (endpoint.trafficClass() == Endpoint.TrafficClass.CONTROL ? 0.3 : 0.9));

    assertThat(scenario.measureGaps(40_000).cutMillis()).isLessThan(MAX_CUT_GAP_MILLIS);
  }
}
