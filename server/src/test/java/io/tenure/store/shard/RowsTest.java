package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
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
            "0198C0DE-0000-7abc-8def-0123456789ab",
            "7abc8def0123456789ab");

    assertThat(keys)
        .map(key -> HexFormat.of().formatHex(Rows.keyResult(1, "counter/x", key)))
        .doesNotHaveDuplicates();
  }
}
