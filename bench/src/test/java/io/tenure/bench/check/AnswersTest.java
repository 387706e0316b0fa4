package io.tenure.bench.check;

import static io.tenure.bench.workload.Type.BOARD;
import static io.tenure.bench.workload.Type.CHAT;
import static io.tenure.bench.workload.Type.COUNTER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tenure.bench.workload.Type;
import io.tenure.bench.workload.Workload;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JsonParser;

/** The object has had two writes from set-up, and writes 3, 4 and 5 are on their way. */
class AnswersTest {
  private static final int OBJECT = 9;

  private final Payloads payloads = new Payloads(100, 2048, new SplittableRandom(1));
  private final Answers answers = new Answers(payloads, new Workload.Content(100, 2048, 2, 2));
  private final Ledger ledger = new Ledger(OBJECT, 2);

  @BeforeEach
  void sendThreeWrites() {
    IntStream.range(0, 3).forEach(_ -> ledger.send(0, 0));
  }

  @Test
  void concurrentWrites_mayApplyInAnyOrder() {
    acknowledge(5, 3);
    acknowledge(3, 5);
    acknowledge(4, 4);
    read(COUNTER, "5");
    read(CHAT, "[" + message(4, 4) + "," + message(5, 3) + "]");
    read(BOARD, snapshot(5, 4, 3));

    assertThat(ledger.highestSeq()).isEqualTo(5);
  }

  @Test
  void oneValueForTwoAdds_isWrong() {
    acknowledge(3, 3);
    assertWrong(() -> acknowledge(4, 3), "belongs to both");
  }

  @Test
  void valueAboveWhatWasSent_isWrong() {
    assertWrong(() -> acknowledge(3, 6), "only 5 writes were sent");
    assertWrong(() -> read(COUNTER, "6"), "only 5 writes were sent");
  }

  @Test
  void writeOrderedBeforeOneThatPrecededIt_isWrong() {
    assertWrong(() -> answers.checkWrite(json("3"), COUNTER, ledger, 5, 4), "known before");
  }

  @Test
  void readOlderThanAnAcknowledgedWrite_isWrong() {
    acknowledge(3, 3);
    assertWrong(() -> read(COUNTER, "2"), "known before");
    assertWrong(() -> read(CHAT, "[" + message(1, 1) + "," + message(2, 2) + "]"), "known before");
    assertWrong(() -> read(BOARD, snapshot(2, 2, 1)), "known before");
  }

  @Test
  void readOlderThanAnEarlierRead_isWrong() {
    read(COUNTER, "4");
    assertWrong(() -> read(COUNTER, "3"), "known before");
  }

  @Test
  void answerOfAnotherShape_isWrong() {
    assertWrong(() -> read(COUNTER, "\"2\""), "expected");
    assertWrong(() -> answers.checkWrite(json("{}"), CHAT, ledger, 3, 2), "no seq");
    assertWrong(() -> read(CHAT, "[{'seq':2}]"), "no text");
  }

  @Test
  void historyThatIsShortOrHasAGap_isWrong() {
    assertWrong(() -> read(CHAT, "[" + message(2, 2) + "]"), "has 1 messages");
    assertWrong(() -> read(CHAT, "[" + message(1, 1) + "," + message(3, 3) + "]"), "goes from");
  }

  @Test
  void historyThatContradictsAnAcknowledgement_isWrong() {
    acknowledge(3, 4);
    assertWrong(() -> read(CHAT, "[" + message(3, 3) + "," + message(4, 4) + "]"), "has both");
  }

  @Test
  void textThatIsAlteredCutOrOfAnotherObject_isWrong() {
    String text = text(OBJECT, 3);
    String cut = text.substring(0, text.length() - 1);
    assertThat(answers.identifyEvent(json("{'text':'" + text + "'}"), CHAT, OBJECT)).isEqualTo(3);
    for (String other : new String[] {cut, cut + "!", text(OBJECT + 1, 3), ""}) {
      assertWrong(
          () -> answers.identifyEvent(json("{'text':'" + other + "'}"), CHAT, OBJECT),
          "never written");
    }
  }

  @Test
  void snapshotWithAnOverwrittenOrMissingShape_isWrong() {
    acknowledge(3, 3);
    assertWrong(() -> read(BOARD, snapshot(3, 2, 1)), "lacks the put at 3");
    assertWrong(
        () -> read(BOARD, "{'seq':3,'shapes':{" + shape(1, 3) + "}}"), "lacks the put at 2");
  }

  @Test
  void snapshotWithAShapeFromItsFuture_isWrong() {
    acknowledge(3, 3);
    assertWrong(() -> answers.checkRead(json(snapshot(2, 2, 3)), BOARD, ledger, 2), "later write");
  }

  @Test
  void shapeUnderAnotherId_isWrong() {
    assertWrong(() -> read(BOARD, snapshot(2, 1, 2)), "was put as");
  }

  private void acknowledge(int ordinal, int seq) {
    answers.checkWrite(json(Integer.toString(seq)), COUNTER, ledger, ordinal, 2);
  }

  private void read(Type type, String answer) {
    answers.checkRead(json(answer), type, ledger, ledger.highestSeq());
  }

  private String message(int seq, int ordinal) {
    return "{'seq':%d,'text':'%s','author':'bench'}".formatted(seq, text(OBJECT, ordinal));
  }

  private String snapshot(int seq, int first, int second) {
    return "{'seq':%d,'shapes':{%s,%s}}".formatted(seq, shape(0, first), shape(1, second));
  }

  private String shape(int id, int ordinal) {
    return "'%d':{'text':'%s'}".formatted(id, text(OBJECT, ordinal));
  }

  private String text(int object, int ordinal) {
    ByteBuf text = Unpooled.buffer();
    payloads.write(object, ordinal, text);
    return text.toString(UTF_8);
  }

  private static JsonParser json(String text) {
    byte[] bytes = text.replace('\'', '"').getBytes(UTF_8);
    return Json.open(bytes, bytes.length);
  }

  static void assertWrong(ThrowingCallable check, String why) {
    assertThatThrownBy(check).isInstanceOf(WrongAnswer.class).hasMessageContaining(why);
  }
}
