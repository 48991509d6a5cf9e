package labeljoin.scoring;

import labeljoin.core.record.Decisions;

/**
 * The answer to a scoring request whose record is durable. {@link Decisions} packs {@code
 * decision}.
 */
public record ScoreResult(float score, int modelVersion, float decision) {}
