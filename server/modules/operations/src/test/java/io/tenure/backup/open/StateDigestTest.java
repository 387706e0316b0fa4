package io.tenure.backup.open;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.backup.Scratch;
import io.tenure.runtime.fields.FieldRow.CellValue;
import io.tenure.wire.Entry;
import java.math.BigInteger;
import org.junit.jupiter.api.Test;

class StateDigestTest {
  @Test
  void twoTextsDifferOnlyInTheirEscapes_theyAreTheSameState() throws Exception {
    assertThat(digestOf("\"\\u001f\\/\""))
        .isEqualTo(digestOf("\"\\u001F/\""))
        .isNotEqualTo(digestOf("\"/\""));
  }

  private static BigInteger digestOf(String json) throws Exception {
    Entry row =
        Entry.newBuilder()
            .setKey(new CellValue("a").storedKey())
            .setValue(ByteString.copyFromUtf8(json))
            .build();
    try (var scratch = new Scratch()) {
      return StateDigest.of(visitor -> visitor.visit(row), scratch);
    }
  }
}
