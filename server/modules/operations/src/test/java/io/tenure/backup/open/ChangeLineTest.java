package io.tenure.backup.open;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.runtime.fields.FieldRow.CellValue;
import io.tenure.wire.Change;
import io.tenure.wire.Commit;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.StateKeys;
import java.util.Optional;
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

  private static String lineOfRestore(String value, RestoreHead.Builder head) {
    Commit commit =
        Commit.newBuilder()
            .put(new CellValue("a").storedKey(), ByteString.copyFromUtf8(value))
            .put(StateKeys.RESTORE_HEAD, head.setNumber(1).build().toByteString())
            .build();
    var line = new StringBuilder();
    ChangeLine.add(
        Change.newBuilder().setObject("t/a").setCommit(commit.toByteString()).build(),
        _ -> Optional.empty(),
        line);
    return line.toString();
  }
}
