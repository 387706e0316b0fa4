package io.tenure.store.shard.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RowsTest {
  @Test
  void keysDifferOnlySlightly_eachHasAResultRowOfItsOwn() {
    List<String> keys =
        List.of(
            "0198c0de-0000-7abc-8def-0123456789ab",
            "0198c0de-0000-7abd-8def-0123456789ab",
            "0198c0de-0000-7abc-8def-0123456789ac",
            "0198c0de-0000-7ABC-8def-0123456789ab",
            "0198C0DE-0000-7abc-8def-0123456789ab");
    List<String> markedKeys =
        List.of(
            "7abc8def0123456789ab",
            "1d8d0000-0000-7abc-8def-0123456789ab",
            "1d8d0000-0001-7abc-8def-0123456789ab");

    assertThat(
            Stream.concat(
                keys.stream().map(key -> Rows.keyResult(1, "counter/x", key)),
                markedKeys.stream().map(key -> Rows.markedKeyResult(1, "counter/x", key))))
        .map(HexFormat.of()::formatHex)
        .doesNotHaveDuplicates();
  }
}
