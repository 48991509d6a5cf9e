package labeljoin.core.model;

import java.util.Map;

/**
 * The log-odds of a score, as a base and the Shapley value of each feature (rule 17).
 *
 * @param baseLogit the mean log-odds of the payments that the model was trained on
 * @param contributions by the name of each feature that the model reads, in descending magnitude
 */
public record Explanation(double baseLogit, Map<String, Double> contributions) {}
