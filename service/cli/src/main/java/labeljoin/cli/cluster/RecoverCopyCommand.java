package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.Callable;
import labeljoin.cli.UsageException;
import labeljoin.control.agent.AgentStorage;
import labeljoin.core.format.PositionFile;
import labeljoin.core.runtime.Disk;
import labeljoin.node.backup.CopyRecovery;
import labeljoin.server.identity.DataDirectory;
import labeljoin.server.identity.IdentityDirectory;
import labeljoin.server.identity.NodeIdentity;
import labeljoin.server.runtime.FileDisk;
import labeljoin.server.runtime.ProcessContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** States where a stopped node's data directory is from. */
@Command(
    name = "recover-copy",
    description = {
      "Lets a stopped node start on an older copy of its data directory, so that `labeljoin backup` can save what is left of a lost cluster.",
      "Run it for every node. The copy skips cut and version numbers, and never writes to the cold storage bucket. This cannot be undone."
    })
public final class RecoverCopyCommand implements Callable<Integer> {
  @Option(
      names = "--identity",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The node's identity directory.")
  private Path identityDirectory;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The copy of its data directory, or an empty directory.")
  private Path dataDirectory;

  @Option(
      names = "--newest",
      description =
          "The data directory is the newest that the node ever had, and only its identity directory was lost. The node rejoins its cluster.")
  private boolean isNewest;

  @Override
  public Integer call() throws IOException {
    NodeIdentity identity = new IdentityDirectory(identityDirectory).read();
    String nodeId = identity.self().id();
    if (!Files.isDirectory(dataDirectory)) {
      throw new UsageException("--data-dir " + dataDirectory + " is not a directory");
    }
    Disk disk = new FileDisk(dataDirectory, ProcessContext::halt);
    Disk identityDisk = new FileDisk(identityDirectory, ProcessContext::halt);
    try (DataDirectory _ =
        DataDirectory.lock(dataDirectory, identityDirectory, identity.clusterId(), nodeId)) {
      if (!isNewest) {
        CopyRecovery.markCopy(disk, identityDisk, UUID.randomUUID().toString());
        System.out.println(
            "Node " + nodeId + " is marked as a copy. Start it where no client reaches it.");
      } else if (AgentStorage.isPositionMissing(disk, identityDisk)) {
        PositionFile.clearFile(identityDisk, AgentStorage.POSITION_PATH);
        System.out.println("Node " + nodeId + " can rejoin its cluster.");
      } else {
        throw new UsageException(
            "nothing was changed, since " + identityDirectory + " lacks no position");
      }
    }
    return 0;
  }
}
