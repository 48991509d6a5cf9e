package labeljoin.join.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import labeljoin.core.join.Example;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.SendIds;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule 3 for the sends of the Java client, which may be logged in any order. */
class ResendTest {
  private static final int PAYMENT_COUNT = 300;

  private record Send(String requestId, int attempt, int callTag, int resendNumber, float score) {
    boolean hasSameContent(Send other) {
      return attempt == other.attempt && score == other.score;
    }

    boolean outranks(Send other) {
      return attempt > other.attempt
          || (attempt == other.attempt
              && callTag == other.callTag
              && resendNumber > other.resendNumber);
    }
  }

  private final StoreFixture fixture = new StoreFixture();

  @Test
  void examplesCarryTheLastSendOfTheFirstCallAndEqualSendsChangeNothing() {
    Random random = new Random(1);
    fixture.advanceTime(ORIGIN + HOUR);
    List<List<Send>> sendsByPayment = new ArrayList<>();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      sendsByPayment.add(generateSends("pay-" + index, random));
    }
    for (int round = 0; round < 10; round++) {
      int sendIndex = round;
      fixture.applyCut(
          sendsByPayment.stream()
              .filter(sends -> sendIndex < sends.size())
              .map(sends -> createRecord(sends.get(sendIndex)))
              .toList());
      fixture.finishMaintenance(0);
      fixture.reopenStore(0);
    }

    List<Example> examples = fixture.readExamples(0);
    assertThat(examples).hasSize(PAYMENT_COUNT);
    for (Example example : examples) {
      String requestId =
          new PredictionRecord(fixture.schema).decode(example.record()).getRequestId();
      List<Send> sends = sendsByPayment.get(Integer.parseInt(requestId.substring(4)));
      Send carried = sends.getFirst();
      int revision = 1;
      for (Send send : sends) {
        if (send.outranks(carried)) {
          revision += send.hasSameContent(carried) ? 0 : 1;
          carried = send;
        }
      }
      assertThat(example.record()).as("%s", sends).isEqualTo(encodeContent(carried));
      assertThat(example.revision()).as("%s", sends).isEqualTo(revision);
      assertThat(fixture.lookUp(requestId, fixture.cut).records())
          .map(record -> new String(PredictionRecord.removeSendId(record), ISO_8859_1))
          .containsExactlyElementsOf(
              sends.stream()
                  .map(send -> new String(encodeContent(send), ISO_8859_1))
                  .distinct()
                  .toList());
    }
  }

  @Test
  void aResendDoesNotOutrankARecordWithAnotherEventTime() {
    PredictionRecord first = fixture.createRecord("pay", ORIGIN, 0, 1);
    PredictionRecord second = fixture.createRecord("pay", ORIGIN + 1, 0, 2);
    first.sendId = SendIds.pack(1, 0);
    second.sendId = SendIds.pack(1, 1);
    fixture.applyCut(List.of(first, second));
    fixture.advanceTime(ORIGIN + HOUR);

    assertThat(fixture.readExamples(0).getFirst().record())
        .isEqualTo(PredictionRecord.removeSendId(first.encode()));
  }

  @Test
  @ExpectedToFail(
      value = "tools-4: each send is compared with the one before it, not with the previous cut's",
      withExceptions = AssertionError.class)
  void sendsOfOneCutThatEndWithTheCarriedContentReviseNothing() {
    fixture.advanceTime(ORIGIN + HOUR);
    fixture.applyCut(List.of(createRecord(new Send("pay", 0, 1, 0, 0.25f))));
    fixture.applyCut(
        List.of(
            createRecord(new Send("pay", 0, 1, 1, 0.5f)),
            createRecord(new Send("pay", 0, 1, 2, 0.25f))));

    assertThat(fixture.readExamples(0).getFirst().revision()).isEqualTo(1);
  }

  private static List<Send> generateSends(String requestId, Random random) {
    List<Send> sends = new ArrayList<>();
    for (int attempt = 0; attempt < 2; attempt++) {
      for (int resendNumber = 0; resendNumber < 5; resendNumber++) {
        sends.add(
            new Send(
                requestId,
                attempt,
                1 + random.nextInt(4) / 3,
                resendNumber,
                random.nextInt(3) / 4f));
      }
    }
    Collections.shuffle(sends, random);
    return sends.subList(0, 1 + random.nextInt(sends.size()));
  }

  private byte[] encodeContent(Send send) {
    return createRecord(new Send(send.requestId, send.attempt, 0, 0, send.score)).encode();
  }

  /** A record with the score 0 has no decision. */
  private PredictionRecord createRecord(Send send) {
    PredictionRecord record = fixture.createRecord(send.requestId, ORIGIN, send.attempt, 1);
    record.sendId = SendIds.pack(send.callTag, send.resendNumber);
    record.score = send.score;
    record.decision = send.score == 0 ? Decisions.NONE : Decisions.pack(true, 1);
    return record;
  }
}
