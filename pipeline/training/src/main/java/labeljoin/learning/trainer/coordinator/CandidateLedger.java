package labeljoin.learning.trainer.coordinator;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.config.Times;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.trainer.protocol.CandidateList;
import labeljoin.learning.trainer.protocol.CandidateList.Entry;
import labeljoin.learning.trainer.protocol.CandidateReader;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.learning.trainer.protocol.TrainingProtocol.Candidate;

/**
 * The coordinator's record of the candidates, and the deletion of their files. Use it on the term's
 * loop.
 */
final class CandidateLedger {
  private final ControllerTerm term;
  private final Archive archive;
  private final StoredValue<CandidateList> staged;

  /** Has at most one entry. It is a value of its own, since every round writes it. */
  private final StoredValue<CandidateList> learner;

  CandidateLedger(ControllerTerm term, Archive archive, Map<String, byte[]> stored) {
    this.term = term;
    this.archive = archive;
    staged =
        new StoredValue<>(
            term, stored, "staged-candidates", CandidateList.class, CandidateList.EMPTY);
    learner =
        new StoredValue<>(
            term, stored, "learner-candidate", CandidateList.class, CandidateList.EMPTY);
  }

  void serveRequests() {
    term.serve(
        TrainingProtocol.READ_CANDIDATES,
        (_, _) -> term.confirmLeadership().thenApply(_ -> getCommittedList()));
    TimedCommand.serveEndpoint(
        term, TrainingProtocol.REPLACE_CANDIDATES, (_, request) -> replaceStaged(request));
  }

  /** Records {@code model} as the learner's, unless that of a later round is recorded. */
  CompletableFuture<?> recordLearner(String directory, Candidate model) {
    CandidateList current = learner.getLatest();
    return learner.set(
        current.entries().stream().anyMatch(entry -> entry.model().round() > model.round())
            ? current
            : current.withEntry(new Entry(CandidateReader.LEARNER, directory, model, Times.NONE)));
  }

  /** Deletes the files of replaced and deleted candidates. The next call repeats a failure. */
  void deleteUnusedFiles() {
    for (Entry entry : learner.getCommitted().entries()) {
      // A command may still be copying the files of its predecessor.
      deleteBefore(CandidateList.LEARNER_DIRECTORY, entry.model().files().period() - 1);
    }
    CandidateList list = staged.getCommitted();
    for (String directory : CandidateList.STAGED_DIRECTORIES) {
      deleteBefore(directory, list.getFirstPeriod(directory));
    }
  }

  private void deleteBefore(String directory, long period) {
    if (period > 0) {
      term.getLoop()
          .onComplete(
              archive.deleteBefore(directory, ModelFiles.formatSortKey(period)), _ -> {}, _ -> {});
    }
  }

  private CompletableFuture<CandidateList> replaceStaged(CandidateList request) {
    CandidateList current = staged.getLatest();
    CandidateList next =
        request.changeCount() == current.changeCount()
            ? new CandidateList(
                current.changeCount() + 1, request.withoutEntry(CandidateReader.LEARNER).entries())
            : current;
    return staged
        .set(next)
        .thenApply(
            _ -> {
              deleteUnusedFiles();
              return getCommittedList();
            });
  }

  private CandidateList getCommittedList() {
    CandidateList list = staged.getCommitted();
    return learner.getCommitted().entries().stream().findFirst().map(list::withEntry).orElse(list);
  }
}
