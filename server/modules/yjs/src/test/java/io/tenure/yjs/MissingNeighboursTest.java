package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Updates that rest on the second letter of client 1, which the room lacks at first. */
class MissingNeighboursTest {
  private final TestObject room = new TestObject(new YjsType());

  static Stream<String> updates() {
    return Stream.concat(insertions().stream(), Stream.of(deletionOfTwoLetters()));
  }

  static List<String> insertions() {
    var letter = new Struct.Id(1, 1);
    return List.of(
        insertion(letter, null, ByteString.EMPTY),
        insertion(null, letter, ByteString.EMPTY),
        insertion(null, null, new Encoder().number(0).number(1).number(1).finish()),
        letter(2));
  }

  @ParameterizedTest
  @MethodSource("updates")
  void edit_isRefusedUntilTheLetterHasCome(String update) {
    edit(letter(0));
    assertRefused(edit(update));

    edit(letter(1));
    assertThat(edit(update)).isInstanceOf(Outcome.Returned.class);
  }

  @ParameterizedTest
  @MethodSource("updates")
  void stagedEdit_isRefusedUntilTheLetterHasCome(String update) {
    edit(letter(0));
    room.run("stage", "{'id':'a','index':0,'part':'%s'}".formatted(update));
    String commit = "{'id':'a','parts':1,'isEdit':true}";
    assertRefused(room.run("commit", commit));

    edit(letter(1));
    assertThat(room.run("commit", commit)).isInstanceOf(Outcome.Returned.class);
  }

  @ParameterizedTest
  @MethodSource("updates")
  void duringTheHandshake_anEditIsRefused_andTheAnswerIsSaved(String update) {
    edit(letter(0));
    assertRefused(room.run("restore", "{'update':'%s','isEdit':true}".formatted(update)));

    room.run("restore", "{'update':'%s'}".formatted(update));
    assertThat(room.lastEvent()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("updates")
  void letterWasRolledBack_theEditIsStillRefused(String update) {
    edit(letter(0));
    room.run("editAll", "{'batch':['%s','/w==']}".formatted(letter(1)));

    assertRefused(edit(update));
  }

  @ParameterizedTest
  @MethodSource("insertions")
  void callerHasNoSocket_itIsToldThatItsEditWaitsForAnother(String update) {
    edit(letter(0));

    assertThat(answerOverHttp(update)).contains("the room lacks");
    assertThat(answerOverHttp(letter(1))).isEqualTo("null");
  }

  private String answerOverHttp(String update) {
    Outcome outcome = room.run("edit", "{'update':'%s'}".formatted(update));
    return ((Outcome.Returned) outcome).json().toStringUtf8();
  }

  private void assertRefused(Outcome outcome) {
    assertThat(outcome)
        .isInstanceOfSatisfying(
            Outcome.Rejected.class, it -> assertThat(it.code()).isEqualTo(Yjs.START_AGAIN));
    assertThat(room.lastEvent()).isOne();
  }

  private Outcome edit(String update) {
    return room.run("editIn", "{'life':0,'batch':['%s']}".formatted(update));
  }

  private static String letter(int clock) {
    return Base64.getEncoder().encodeToString(Updates.typing(1, clock, 1, 0).toByteArray());
  }

  private static String deletionOfTwoLetters() {
    return Base64.getEncoder().encodeToString(Updates.typing(1, 2, 0, 2).toByteArray());
  }

  private static String insertion(Struct.Id left, Struct.Id right, ByteString parent) {
    var out = new UpdateWriter(Long.MAX_VALUE);
    out.add(new Struct(new Struct.Id(2, 0), left, right, parent, false, new Content.Text("x")));
    return Base64.getEncoder().encodeToString(out.finish().getFirst().toByteArray());
  }
}
