package labeljoin.learning.trainer;

import org.jspecify.annotations.Nullable;

/**
 * The result of training a version again.
 *
 * @param actualSha256 null if the last round gave no candidate
 * @param roundCount the rounds trained, from the newest base checkpoint before the version
 */
public record Reproduction(
    int version, String expectedSha256, @Nullable String actualSha256, long roundCount) {}
