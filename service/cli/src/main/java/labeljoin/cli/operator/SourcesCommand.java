package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import labeljoin.core.cluster.ProtocolVersions;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists and changes the label sources. */
@Command(
    name = "sources",
    description = "Lists, adds, resizes and resumes the label sources of a running cluster.",
    subcommands = {
      SourcesCommand.ListSources.class,
      SourcesCommand.AddSource.class,
      DeclarationCommands.DeclareCalendar.class,
      DeclarationCommands.DeclareCoverage.class,
      DeclarationCommands.ListDeclarations.class,
      SourcesCommand.ResizeSource.class,
      SourcesCommand.ResumeSource.class
    })
public final class SourcesCommand {
  private static String describeWatermarks(JsonNode source) {
    JsonNode first = source.path("held_partitions").path(0);
    if (first.has("offset")) {
      int otherCount = source.path("held_partitions").size() - 1;
      return "held in partition %s at offset %s of %s%s"
          .formatted(
              first.path("partition"),
              first.path("offset"),
              first.path("topic").asText(),
              otherCount == 0 ? "" : ", and in " + otherCount + " more");
    } else if (source.path("watermarks_held").asBoolean()) {
      return "held";
    }
    return source.path("awaits_resend").asBoolean() ? "held since the restore" : "accepted";
  }

  private static String getPath(String source, String action) {
    return "/v1/admin/sources/" + OperatorClient.encodeSegment(source) + "/" + action;
  }

  @Command(name = "list", description = "Lists the sources, and their rejected messages.")
  static final class ListSources extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows =
          new ArrayList<>(List.of(List.of("NAME", "PARTITIONS", "REJECTED", "WATERMARKS")));
      client
          .getJson("/v1/status?allow_stale=true")
          .path("source_states")
          .forEachEntry(
              (name, source) ->
                  rows.add(
                      List.of(
                          name,
                          source.path("partitions").asText(),
                          source.path("rejected_count").asText(),
                          describeWatermarks(source))));
      printTable(output, rows);
    }
  }

  @Command(
      name = "add",
      description = "Adds a source. The windows that it counts for then wait for its watermarks.")
  static final class AddSource extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The source's name.")
    private String name;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "The number of its partitions. Default: 1.")
    private int partitionCount = 1;

    @Option(
        names = "--min-delay",
        paramLabel = "DURATION",
        description = "No label is expected sooner after its payment, such as 3d. Default: 0s.")
    private String minDelay = "0s";

    @Option(
        names = "--before",
        paramLabel = "SOURCE",
        description = "Gives it the precedence directly below this source. Default: the highest.")
    private @Nullable String before;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      Map<String, Object> body =
          new TreeMap<>(Map.of("name", name, "partitions", partitionCount, "min_delay", minDelay));
      if (before != null) {
        body.put("before", before);
      }
      client.postJson("/v1/admin/sources", body);
      output.println(
          "Source "
              + name
              + " takes labels. The windows longer than its min_delay wait for a watermark from each of its partitions.");
    }
  }

  @Command(
      name = "resize",
      description =
          "Sets the number of a source's partitions. Every partition must then send watermarks.")
  static final class ResizeSource extends OperatorCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "The source's name.")
    private String name;

    @Parameters(
        index = "1",
        paramLabel = "PARTITIONS",
        description = "The new count, at least the configured one.")
    private int partitionCount;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(getPath(name, "resize"), Map.of("partitions", partitionCount));
      output.println(
          "Source "
              + name
              + " has "
              + partitionCount
              + " partitions, or as many as its widest topic.");
    }
  }

  @Command(
      name = "resume",
      description =
          "Lets a source's watermarks pass the messages that were rejected so far, or lost in a restore.")
  static final class ResumeSource extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The source's name.")
    private String name;

    @Option(
        names = "--retire-topic",
        paramLabel = "TOPIC",
        description = "Only ends the wait for this Kafka topic, which gets no more labels.")
    private @Nullable String retiredTopic;

    @Option(
        names = "--accept-rejected",
        description = "After a restore, also ends a hold for rejected messages.")
    private boolean acceptsRejected;

    @Option(
        names = "--rejected-count",
        paramLabel = "N",
        description =
            "Fails unless the source has had N rejected messages, as `sources list` showed before you read them. Default: accepts any that were rejected since.")
    private @Nullable Long rejectedCount;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      if (retiredTopic != null) {
        client.postJson(
            getPath(name, "resume?retire_topic=" + OperatorClient.encodeSegment(retiredTopic)),
            Map.of());
        output.println("Source " + name + " does not wait for topic " + retiredTopic + ".");
        return;
      }
      // A scorer of release 0.4.0 would ignore the parameter.
      if (rejectedCount != null
          && client.getJson("/v1/status").path("protocol_version").asInt()
              < ProtocolVersions.RELEASE_0_4_1) {
        throw new UsageException(
            "--rejected-count needs `labeljoin upgrade finalize`; until then, stop the source's connectors before you read the rejected messages, and omit it");
      }
      String countParameter = rejectedCount == null ? "" : "&rejected_count=" + rejectedCount;
      client.postJson(
          getPath(name, "resume?accept_rejected=" + acceptsRejected + countParameter), Map.of());
      output.println("The watermarks of source " + name + " are accepted.");
    }
  }
}
