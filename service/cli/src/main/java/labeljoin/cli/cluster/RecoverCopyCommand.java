package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import labeljoin.cli.common.UsageException;
import labeljoin.server.identity.DataDirectory;
import labeljoin.server.identity.IdentityDirectory;
import org.jspecify.annotations.Nullable;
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
      names = "--state-dir",
      paramLabel = "DIRECTORY",
      description = "The node's --state-dir, if it has one.")
  private @Nullable Path stateDirectory;

  @Option(
      names = "--newest",
      description =
          "The data directory is the newest that the node ever had, and only its identity directory was lost. The node rejoins its cluster.")
  private boolean isNewest;

  @Override
  public Integer call() throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      throw new UsageException("--data-dir " + dataDirectory + " is not a directory");
    }
    IdentityDirectory identity =
        new IdentityDirectory(identityDirectory).locateState(stateDirectory);
    Files.createDirectories(identity.statePath());
    DataDirectory.recoverCopy(dataDirectory, identity, isNewest);
    System.out.println(
        isNewest
            ? "The node can rejoin its cluster."
            : "The node is marked as a copy. Start it where no client reaches it.");
    return 0;
  }
}
