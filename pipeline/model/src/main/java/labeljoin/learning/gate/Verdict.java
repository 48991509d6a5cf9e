package labeljoin.learning.gate;

import java.util.List;
import java.util.Map;
import labeljoin.core.model.RateInterval;
import labeljoin.learning.learner.RoundResult;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link PublicationGate} made of a round.
 *
 * @param candidate the model to publish, whose level may have been corrected; null if the learner
 *     gave none or the gate holds it
 * @param holdReason a code, a colon and details if the gate holds the learner's candidate
 * @param acceptable whether there is a hold or a correction that an operator can end
 * @param notes for the manifest
 * @param warnings each a code, a colon and details
 * @param suggestions the declarations that the labels point to, in the same form
 * @param interval null while there are too few labels
 * @param matchRates by source: the share of its recent label events that matched a payment, or NaN
 * @param idleSourceIndexes the sources that mostly send {@code declined}, for scores that are
 *     served less often
 * @param additiveSourceIndexes the sources whose labels neither decline payments nor override fraud
 */
public record Verdict(
    RoundResult.@Nullable Candidate candidate,
    @Nullable String holdReason,
    boolean acceptable,
    Map<String, String> notes,
    List<String> warnings,
    List<String> suggestions,
    @Nullable RateInterval interval,
    List<Double> matchRates,
    List<Integer> idleSourceIndexes,
    List<Integer> additiveSourceIndexes) {}
