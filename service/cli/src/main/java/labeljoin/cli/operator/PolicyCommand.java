package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Shows and changes the policy. */
@Command(
    name = "policy",
    description = "Sets the policy that adds a decision to each score.",
    subcommands = {
      PolicyCommand.SetPolicy.class,
      PolicyCommand.ShowPolicy.class,
      PolicyCommand.ClearPolicy.class
    })
public final class PolicyCommand {
  private static final String PATH = "/v1/admin/policy";

  private static void printPolicy(OperatorClient client, PrintWriter output) {
    JsonNode policy = client.getJson("/v1/status?allow_stale=true").path("policy");
    if (!policy.isObject()) {
      output.println("No policy is set.");
      return;
    }
    JsonNode limit = policy.path("explore_limit");
    OperatorCommand.printTable(
        output,
        List.of(
            List.of("Effective from", policy.path("effective_from").asText()),
            List.of("Decline rate", policy.path("decline_rate").asText("not fixed")),
            List.of(
                "Threshold",
                policy
                    .path("threshold")
                    .asText("none until a model has scored enough payments that have an example")),
            List.of("Explored share", policy.path("explore").asText()),
            List.of(
                "Explore limit",
                limit.isObject()
                    ? limit.path("feature").asText() + "=" + limit.path("value").asText()
                    : "none")));
  }

  @Command(
      name = "set",
      description = "Replaces the policy. It is in effect when the command returns.")
  static final class SetPolicy extends OperatorCommand {
    @Option(names = "--threshold", paramLabel = "X", description = "Declines the scores from X on.")
    private @Nullable Double threshold;

    @Option(
        names = "--decline-rate",
        paramLabel = "R",
        description =
            "Gives each model version the threshold that declines this share of the payments.")
    private @Nullable Double declineRate;

    @Option(
        names = "--explore",
        paramLabel = "SHARE",
        description =
            "Approves this share of the payments that reach the threshold. Default: 0.05.")
    private @Nullable Double exploreShare;

    @Option(
        names = "--explore-limit",
        paramLabel = "FEATURE=VALUE",
        description = "Explores no payment whose FEATURE is above VALUE.")
    private @Nullable String exploreLimit;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      if ((threshold == null) == (declineRate == null)) {
        throw new UsageException("exactly one of --threshold and --decline-rate is required");
      }
      Map<String, @Nullable Object> body = new HashMap<>();
      body.put("threshold", threshold);
      body.put("decline_rate", declineRate);
      body.put("explore", exploreShare);
      body.put("explore_limit", exploreLimit == null ? null : parseLimit(exploreLimit));
      client.postJson(PATH, body);
      printPolicy(client, output);
    }

    private static Map<String, Object> parseLimit(String text) {
      int separator = text.lastIndexOf('=');
      try {
        double value = Double.parseDouble(separator < 0 ? "" : text.substring(separator + 1));
        return Map.of("feature", text.substring(0, separator), "value", value);
      } catch (NumberFormatException _) {
        throw new UsageException(
            "--explore-limit must be FEATURE=VALUE with a numeric VALUE, but is " + text);
      }
    }
  }

  @Command(name = "show", description = "Shows the policy, with the serving version's threshold.")
  static final class ShowPolicy extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      printPolicy(client, output);
    }
  }

  @Command(name = "clear", description = "Ends the policy, so that later payments get no decision.")
  static final class ClearPolicy extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(PATH + "/clear", Map.of());
      output.println("No policy is set.");
    }
  }
}
