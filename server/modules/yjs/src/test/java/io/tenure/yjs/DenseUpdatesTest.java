package io.tenure.yjs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.management.ThreadMXBean;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TestObject;
import java.lang.management.ManagementFactory;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An update of very many tiny pieces, which take far more memory once they are read. */
class DenseUpdatesTest {
  private static final int PIECES = 380_000;

  private final TestObject room = new TestObject(new YjsType());

  @Test
  void roomLacksItsFirstStruct_theRestIsNotRead() {
    assertThat(megabytesToRun("lacks", update(structs(PIECES)), "true")).isLessThan(64);
  }

  @Test
  void roomHasAllOfItsValues_noneIsParsed() {
    run("edit", update(Updates.typing(1, 0, PIECES, 0)));
    Encoder values = section(1).oneByte(Content.JSON_VALUES).number(1).string("t").number(PIECES);
    for (int i = 0; i < PIECES; i++) {
      values.string("1");
    }

    assertThat(megabytesToRun("lacks", update(values.number(0).finish()), "false")).isLessThan(250);
  }

  @Test
  void roomLacksOnlyItsLastClock_itSaysSo() {
    run("edit", update(Updates.typing(1, 0, 10, 0)));

    assertThat(run("lacks", update(structs(10)))).isEqualTo(TestObject.returned("false"));
    assertThat(run("lacks", update(structs(11)))).isEqualTo(TestObject.returned("true"));
    assertThat(run("lacks", update(Updates.typing(1, 0, 11, 0))))
        .isEqualTo(TestObject.returned("true"));
    assertThat(run("lacks", update(Updates.typing(2, 0, 0, 5))))
        .isEqualTo(TestObject.returned("false"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"edit", "restore", "stage"})
  void itIsToBeSaved_itIsRefused(String method) {
    ByteString dense = structs(PIECES);
    String arguments =
        method.equals("stage")
            ? "{'id':'a','index':0,'part':" + base64(dense) + "}"
            : update(dense);

    assertThat(run(method, arguments)).asString().contains("too many structs");
    assertThat(run("lacks", update(structs(1)))).isEqualTo(TestObject.returned("true"));
  }

  @Test
  void itHasJustMoreStructsThanAnEdgeSendsInOneCall_itIsSaved() {
    ByteString densest = structs(Yjs.CHUNK_BYTES / 4);
    assertThat(UpdateSplitter.isNeededFor(densest)).isTrue();

    assertThat(run("edit", update(densest))).isInstanceOf(Outcome.Returned.class);
  }

  @Test
  void editHasAsManyStructsAsACallMay_savingItTakesLittleMemory() {
    assertThat(megabytesToRun("edit", update(structs(99_000)), "null")).isLessThan(95);
  }

  @Test
  void editHasVeryManyValues_savingItTakesLittleMemory() {
    int count = 2 * PIECES;
    Encoder nulls = section(1).oneByte(Content.VALUES).number(1).string("t").number(count);
    nulls.raw(ByteString.copyFromUtf8("~".repeat(count))).number(0);

    assertThat(megabytesToRun("edit", update(nulls.finish()), "null")).isLessThan(70);
  }

  @Test
  void editHasVeryManyDeletions_savingItTakesLittleMemory() {
    ByteString deletions = Updates.everyOtherDeleted(1, PIECES / 2);

    assertThat(megabytesToRun("edit", update(deletions), "null")).isLessThan(180);
  }

  @Test
  void stateVectorNamesOtherClients_theyAreNotKept() {
    ByteString state = new Encoder().number(2).number(1).number(5).number(2).number(6).finish();

    StateVector kept = StateVector.decode(state, client -> client == 2);

    assertThat(kept.encode()).isEqualTo(new Encoder().number(1).number(2).number(6).finish());
  }

  private long megabytesToRun(String method, String arguments, String result) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(run(method, arguments)).isEqualTo(TestObject.returned(result));
    return (threads.getCurrentThreadAllocatedBytes() - beforeBytes) >> 20;
  }

  private Outcome run(String method, String arguments) {
    return room.run(method, arguments);
  }

  private static ByteString structs(int count) {
    Encoder out = section(count);
    for (int i = 0; i < count; i++) {
      out.oneByte(Content.COLLECTED).number(1);
    }
    return out.number(0).finish();
  }

  /** The start of an update with so many structs of client 1. */
  private static Encoder section(int structs) {
    return new Encoder().number(1).number(structs).number(1).number(0);
  }

  private static String update(ByteString bytes) {
    return "{'update':" + base64(bytes) + "}";
  }

  private static String base64(ByteString bytes) {
    return "'" + Base64.getEncoder().encodeToString(bytes.toByteArray()) + "'";
  }
}
