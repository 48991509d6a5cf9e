package labeljoin.cli.connector;

import picocli.CommandLine.Command;

/** The commands that send labels. */
@Command(
    name = "labels",
    description = "Sends labels from a file or from Kafka.",
    subcommands = {ImportLabelsCommand.class, KafkaLabelsCommand.class})
public final class LabelsCommand {}
