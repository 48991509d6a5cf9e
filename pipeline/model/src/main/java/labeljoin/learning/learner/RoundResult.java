package labeljoin.learning.learner;

import java.util.List;
import java.util.Map;
import labeljoin.core.config.Times;
import org.jspecify.annotations.Nullable;

/**
 * The result of one training round.
 *
 * @param candidate null if the round was refused
 * @param refusalReason null if there is a candidate; otherwise a code in snake case, a colon and
 *     details
 * @param notes for the manifest, sorted by key
 * @param predictedFraudRate the recent mean of served scores, or NaN
 * @param observedFraudRate the recent fraud rate by labels, corrected for maturity, or NaN
 * @param refitted whether this round fitted a new forest that passed the gate; that can happen in a
 *     round without changes
 */
public record RoundResult(
    @Nullable Candidate candidate,
    @Nullable String refusalReason,
    Map<String, String> notes,
    double predictedFraudRate,
    double observedFraudRate,
    boolean refitted) {
  /** The key of the note that says that the fraud rate rests on an assumption. */
  static final String COLD_START_NOTE = "cold_start";

  static final String IMPUTED_UNTIL_NOTE = "declines_imputed_until";

  /**
   * Returns the last event time at which a feature that the model lacks decided declines, or {@link
   * Times#NONE}. Until then, the approved payments had less fraud than the model rightly predicts.
   */
  public long getImputedEndTime() {
    String note = notes.get(IMPUTED_UNTIL_NOTE);
    return note == null ? Times.NONE : Times.parseTime(IMPUTED_UNTIL_NOTE, note);
  }

  /** Returns why the model's fraud rate may be wrong, each as a code, a colon and details. */
  public List<String> listWarnings() {
    String note = notes.get(COLD_START_NOTE);
    return note == null ? List.of() : List.of(COLD_START_NOTE + ": " + note);
  }

  /**
   * A model that passed the quality gate.
   *
   * @param tables every table that the artifact names, in its order, unchanged ones included
   */
  public record Candidate(byte[] artifact, List<Table> tables) {}

  /** A merchant table's bytes and their SHA-256 in lowercase hexadecimal. */
  public record Table(String sha256, byte[] bytes) {}
}
