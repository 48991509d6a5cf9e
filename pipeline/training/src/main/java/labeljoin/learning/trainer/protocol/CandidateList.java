package labeljoin.learning.trainer.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;

/**
 * The models that can be promoted (rule 16).
 *
 * <p>The archive deletes only a prefix of a directory. So each staged model has one of a fixed set
 * of directories to itself, and the period of its files is the {@code changeCount} before it was
 * staged.
 *
 * @param changeCount rises with each change of the staged entries
 * @param entries in the order of their names
 */
public record CandidateList(long changeCount, List<Entry> entries) {
  public static final CandidateList EMPTY = new CandidateList(0, List.of());

  /** Has the learner's files during a pin, which holds back the expiry of the versions' files. */
  public static final String LEARNER_DIRECTORY = "candidate-learner";

  public static final List<String> STAGED_DIRECTORIES =
      IntStream.range(0, 16).mapToObj(index -> "candidate-" + index).toList();

  /**
   * A candidate whose files are in the archive's {@code directory}.
   *
   * @param stagedTime the cluster time of the command that staged it; none for the learner's
   */
  public record Entry(String name, String directory, Candidate model, long stagedTime) {}

  /** The quality report names a model by a version's number, {@code served} or such a name. */
  private static final Pattern STAGED_NAME =
      Pattern.compile("(?!([0-9]+|served|learner)$)[A-Za-z0-9._-]{1,64}");

  public static void checkStagedName(String name) {
    if (!STAGED_NAME.matcher(name).matches()) {
      throw ServiceException.invalid(
          "a staged candidate's name must have 1 to 64 letters, digits, dots, hyphens or underscores, and be neither a number, `served` nor `learner`, but is "
              + ServiceException.quoteName(name));
    }
  }

  public Optional<Entry> findEntry(String name) {
    return entries.stream().filter(entry -> entry.name().equals(name)).findFirst();
  }

  /** Throws {@code NOT_FOUND} for an unknown {@code name}. */
  public Entry getEntry(String name) {
    return findEntry(name)
        .orElseThrow(
            () ->
                new ServiceException(
                    ErrorCode.NOT_FOUND,
                    name.equals(CandidateReader.LEARNER)
                        ? "candidate learner does not exist yet: no round has passed the gate"
                        : "no candidate has the name " + ServiceException.quoteName(name)));
  }

  /**
   * Returns the directory of {@code name}, or an unused one. Throws {@code CONFLICT} if none is.
   */
  public String chooseDirectory(String name) {
    return findEntry(name)
        .map(Entry::directory)
        .or(
            () ->
                STAGED_DIRECTORIES.stream()
                    .filter(directory -> findEntryIn(directory).isEmpty())
                    .findFirst())
        .orElseThrow(
            () ->
                TrainingProtocol.createConflict(
                    "%d candidates are staged, which is the limit; reuse a name, or run `labeljoin models delete NAME`"
                        .formatted(STAGED_DIRECTORIES.size())));
  }

  /** Returns the lowest period in one of {@link #STAGED_DIRECTORIES} that is or may become used. */
  public long getFirstPeriod(String directory) {
    return findEntryIn(directory).map(entry -> entry.model().files().period()).orElse(changeCount);
  }

  public CandidateList withEntry(Entry added) {
    return new CandidateList(
        changeCount,
        Stream.concat(withoutEntry(added.name()).entries.stream(), Stream.of(added))
            .sorted(Comparator.comparing(Entry::name))
            .toList());
  }

  public CandidateList withoutEntry(String name) {
    return new CandidateList(
        changeCount, entries.stream().filter(entry -> !entry.name().equals(name)).toList());
  }

  private Optional<Entry> findEntryIn(String directory) {
    return entries.stream().filter(entry -> entry.directory().equals(directory)).findFirst();
  }
}
