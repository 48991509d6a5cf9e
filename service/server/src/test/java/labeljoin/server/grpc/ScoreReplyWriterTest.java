package labeljoin.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Floats;
import com.google.common.primitives.Ints;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import labeljoin.api.v1.FeatureColumn;
import labeljoin.api.v1.FeatureValue;
import labeljoin.api.v1.PaymentScore;
import labeljoin.api.v1.ScoreBatch;
import labeljoin.core.record.Decisions;
import org.junit.jupiter.api.Test;

/** The writer gives the bytes that protobuf's builders give. */
class ScoreReplyWriterTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final ScoreReplyWriter writer = new ScoreReplyWriter();

  @Test
  void encodesScores() {
    for (int count = 0; count < 500; count++) {
      String requestId = "i".repeat(random.nextInt(120, 129));
      float score = drawScore();
      int version = drawVersion();
      float decision = drawDecision();
      PaymentScore.Builder expected = PaymentScore.newBuilder();
      if (random.nextBoolean()) {
        expected.putDerivedFeatures("f", FeatureValue.getDefaultInstance());
      }
      PaymentScore rareFields = expected.getDerivedFeaturesCount() == 0 ? null : expected.build();
      expected.setRequestId(requestId).setScore(score).setModelVersion(version);
      if (Decisions.isPresent(decision)) {
        expected
            .setDecision(ClusterMessages.toDecision(decision))
            .setApproveProbability(Decisions.getApproveProbability(decision));
      }
      byte[] id = requestId.getBytes(StandardCharsets.UTF_8);
      assertThat(writer.encodeScore(id, score, version, decision, rareFields).toByteArray())
          .isEqualTo(GrpcStream.frameMessage(expected.build()));
    }
  }

  @Test
  void encodesBatches() {
    for (int count = 0; count < 500; count++) {
      int rowCount = random.nextInt(1 << random.nextInt(9));
      float[] scores = new float[rowCount];
      int[] versions = new int[rowCount];
      float[] decisions = random.nextBoolean() ? new float[rowCount] : null;
      ScoreBatch.Builder expected = ScoreBatch.newBuilder();
      if (random.nextBoolean()) {
        expected.addDerivedFeatures(FeatureColumn.newBuilder().setName("f"));
      }
      ScoreBatch rareFields = expected.getDerivedFeaturesCount() == 0 ? null : expected.build();
      for (int row = 0; row < rowCount; row++) {
        scores[row] = drawScore();
        versions[row] = drawVersion();
        if (decisions != null) {
          decisions[row] = drawDecision();
          expected
              .addDecisions(ClusterMessages.toDecision(decisions[row]))
              .addApproveProbabilities(Decisions.getApproveProbability(decisions[row]));
        }
      }
      long batchId = random.nextLong() >>> random.nextInt(64);
      expected
          .setBatchId(batchId)
          .addAllScores(Floats.asList(scores))
          .addAllModelVersions(Ints.asList(versions));
      assertThat(writer.encodeBatch(batchId, scores, versions, decisions, rareFields).toByteArray())
          .isEqualTo(GrpcStream.frameMessage(expected.build()));
    }
  }

  private float drawScore() {
    return new float[] {0, Float.NaN, random.nextFloat()}[random.nextInt(3)];
  }

  private int drawVersion() {
    return random.nextInt(1 << random.nextInt(30)) - 1;
  }

  private float drawDecision() {
    return random.nextBoolean() ? Decisions.NONE : Decisions.pack(random.nextBoolean(), 0.25f);
  }
}
