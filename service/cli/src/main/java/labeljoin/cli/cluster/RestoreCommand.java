package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import labeljoin.cli.common.BackupLocationOptions;
import labeljoin.cli.common.ExpiryTimeFile;
import labeljoin.cli.common.UsageException;
import labeljoin.connectors.table.RequestIdFile;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Times;
import labeljoin.server.backup.BackupReader;
import labeljoin.server.identity.NodeIdentity;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a cluster from a backup. */
@Command(
    name = "restore",
    description = {
      "Verifies a backup, and creates a cluster with its data, as `labeljoin init` creates an empty one: with a new authority and new tokens.",
      "Each node copies its files from the backup when it first starts. Stop the source cluster first."
    })
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private final BackupLocationOptions locationOptions = new BackupLocationOptions();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "LOCATION",
      description = "s3://BUCKET/PREFIX or a directory. Every node must be able to read it.")
  private String location;

  @Option(
      names = "--cluster",
      paramLabel = "ID",
      description = "The cluster whose backup to use. Required if the location has several.")
  private @Nullable String clusterId;

  @Option(
      names = "--cut",
      paramLabel = "CUT",
      description = "The cut of the backup. Default: the newest backup.")
  private @Nullable Long cut;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Where to write the cluster's files. Required unless --verify-only is given.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description =
          "The new nodes (YAML), as for `labeljoin init`. Default: the members at the backup.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--erasures",
      paramLabel = "FILE",
      description =
          "The --output of `labeljoin erase`. The cluster erases these request ids before it answers a read, and expires what had expired by FILE.expiry, if that exists.")
  private @Nullable Path erasuresFile;

  @Option(names = "--verify-only", description = "Read and verify the backup, and write nothing.")
  private boolean verifyOnly;

  @Option(
      names = "--insecure",
      description =
          "Create no certificates and no tokens. Anyone who reaches a node can then read and write everything.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException {
    if (verifyOnly == (outputDirectory != null)) {
      throw new UsageException("give either --output or --verify-only");
    }
    if (verifyOnly && erasuresFile != null) {
      throw new UsageException("--erasures needs --output, since it does not change the backup");
    }
    try (BackupReader backup =
        BackupReader.open(
            locationOptions.parseLocation(location), clusterId, cut, System.currentTimeMillis())) {
      String description =
          "cut " + backup.getCut() + " of " + Times.formatTime(backup.getCutTime());
      if (outputDirectory == null) {
        backup.verifyFiles();
        System.out.println("The backup of " + description + " is intact.");
      } else {
        ClusterDirectory directory = new ClusterDirectory(outputDirectory);
        createCluster(backup, directory);
        System.out.println(
            "Restored "
                + description
                + " into "
                + directory.getIdentitiesPath()
                + ". Start the nodes with empty data directories.\nSend the later aliases again, and the later labels that no Kafka connector reads. Then run `labeljoin sources resume NAME` for each source.\nOnce the new cluster has a backup, `labeljoin backup prune --to "
                + location
                + " --include-newest --cluster "
                + backup.getClusterId()
                + "` deletes the expired ones of its source.");
      }
    }
    return 0;
  }

  private void createCluster(BackupReader backup, ClusterDirectory directory) throws IOException {
    List<NodeSpec> nodes =
        topologyFile == null ? backup.getMembers() : Topology.parse(YamlFiles.read(topologyFile));
    Set<String> erasedIds =
        erasuresFile == null
            ? Set.of()
            : RequestIdFile.readIds(erasuresFile, StandardCharsets.UTF_8).keySet();
    long expiryTime =
        erasuresFile == null
            ? Times.NONE
            : ExpiryTimeFile.readExpiryTime(erasuresFile, backup.getLineageId());
    if (expiryTime != Times.NONE) {
      System.out.println(
          "The payments before "
              + Times.formatTime(expiryTime)
              + " expire, as "
              + erasuresFile
              + ".expiry says. To undo a mistaken `retention set`, restore without that file, and repeat each `erase --feature`.");
    }
    directory.checkCanCreate(nodes, !insecure);
    backup.verifyFiles();
    NodeIdentity identity = backup.createIdentity(nodes, System.currentTimeMillis());
    backup.copyColdFiles(identity.clusterId());
    directory.create(identity, !insecure);
    for (NodeSpec node : nodes) {
      backup.prepareNode(
          directory.getIdentityDirectory(node.id()),
          identity.withSelf(node),
          erasedIds,
          expiryTime);
    }
  }
}
