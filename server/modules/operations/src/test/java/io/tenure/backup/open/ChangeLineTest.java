package io.tenure.backup.open;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.fields.FieldRow.CellValue;
import io.tenure.runtime.values.DeclaredTypes;
import io.tenure.runtime.values.ValueCodec;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLineTest {
  @Test
  void aRestoredValueCannotBeShownAsJson_itComesAsItIsStored() {
    assertThat(lineOfRestore("\1\0\177", RestoreHead.newBuilder()))
        .contains("{\"cell\":\"a\",\"stored\":\"AQB/\"}");
  }

  @Test
  void aRestoreHasWrittenOnlyPartOfAValue_itIsLeftOutEvenIfItLooksWhole() {
    assertThat(lineOfRestore("123", RestoreHead.newBuilder().setEndsWithinValue(true))).isEmpty();
  }

  @Test
  void smallValuesHaveHugeJson_theLineIsBounded_andHasEveryValueInSomeForm() {
    var shared = new ArrayList<>(List.of("x".repeat(4000)));
    ByteString value =
        new ValueCodec(new DeclaredTypes(getClass().getClassLoader()), Object.class)
            .encode(new ArrayList<>(Collections.nCopies(1000, shared)), 1);
    Commit.Builder commit = Commit.newBuilder();
    IntStream.range(0, 20).forEach(i -> commit.put(new CellValue("a" + i).storedKey(), value));

    String line = lineOf(commit.build());
    assertThat(line.length()).isLessThan(32 << 20);
    assertThat(line.lastIndexOf("{\"cell\":\"a0\",\"value\":[[")).isPositive();
    assertThat(line.lastIndexOf("{\"cell\":\"a19\",\"stored\":")).isPositive();
  }

  private static String lineOfRestore(String value, RestoreHead.Builder head) {
    Commit commit =
        Commit.newBuilder()
            .put(new CellValue("a").storedKey(), ByteString.copyFromUtf8(value))
            .put(StateKeys.RESTORE_HEAD, head.setNumber(1).build().toByteString())
            .build();
    return lineOf(commit);
  }

  private static String lineOf(Commit commit) {
    Change change = Change.newBuilder().setObject("t/a").setCommit(commit.toByteString()).build();
    return ChangeLine.of(change, _ -> Optional.empty()).toStringUtf8();
  }
}
