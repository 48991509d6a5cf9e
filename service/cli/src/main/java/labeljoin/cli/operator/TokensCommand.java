package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import labeljoin.adminclient.OperatorClient;
import labeljoin.server.security.Authorizer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists, adds and revokes tokens. */
@Command(
    name = "tokens",
    description = "Lists, adds and revokes the tokens of a running cluster.",
    subcommands = {
      TokensCommand.ListTokens.class,
      TokensCommand.AddToken.class,
      TokensCommand.RevokeToken.class
    })
public final class TokensCommand {
  private static final String PATH = "/v1/admin/tokens";

  private static String getPath(String name, String action) {
    return PATH + "/" + OperatorClient.encodeSegment(name) + "/" + action;
  }

  @Command(name = "list", description = "Lists the tokens' names, scopes, expiry times and hashes.")
  static final class ListTokens extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows =
          new ArrayList<>(List.of(List.of("NAME", "SCOPES", "EXPIRES", "SHA256")));
      for (JsonNode token : client.getJson(PATH).path("tokens")) {
        rows.add(
            List.of(
                token.path("name").asText(),
                token
                    .path("scopes")
                    .valueStream()
                    .map(JsonNode::asText)
                    .collect(Collectors.joining(",")),
                token.path("expires_at").asText("never"),
                token.path("sha256").asText()));
      }
      printTable(output, rows);
    }
  }

  @Command(
      name = "add",
      description = "Creates a token and prints it. The cluster keeps only its SHA-256.")
  static final class AddToken extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "A name by which to revoke it.")
    private String name;

    @Option(
        names = "--scope",
        required = true,
        paramLabel = "SCOPE",
        description = "score, read, alias, model, admin or label:SOURCE. Repeat it for several.")
    private List<String> scopes = new ArrayList<>();

    @Option(
        names = "--expires-at",
        paramLabel = "TIME",
        description =
            "From this wall time, such as 2028-01-01T00:00:00Z, every node refuses it. Default: never.")
    private @Nullable String expiryTime;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      String token = Authorizer.generateToken();
      Map<String, Object> body =
          new HashMap<>(Map.of("sha256", Authorizer.hashToken(token), "scopes", scopes));
      if (expiryTime != null) {
        body.put("expires_at", expiryTime);
      }
      client.postJson(getPath(name, "add"), body);
      output.println(token);
    }
  }

  @Command(
      name = "revoke",
      description = "Makes every node refuse a token, on open connections too.")
  static final class RevokeToken extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name, as `tokens list` shows it.")
    private String name;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(getPath(name, "revoke"), Map.of());
      output.println("Token " + name + " is revoked.");
    }
  }
}
