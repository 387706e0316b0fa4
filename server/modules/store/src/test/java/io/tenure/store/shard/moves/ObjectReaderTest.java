package io.tenure.store.shard.moves;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.kv.MemoryTable;
import io.tenure.store.shard.rows.HashedKeys;
import io.tenure.store.shard.rows.Rows;
import org.junit.jupiter.api.Test;

class ObjectReaderTest {
  @Test
  void aHashedResultLiesBeforeAKeyThatIsDatedAhead_theGapReachesToThatKey() {
    var table = new MemoryTable();
    ByteString hash = ByteString.copyFrom(new byte[HashedKeys.HASH_BYTES]);
    table.put(Rows.hashedResult(2000, "counter/other", hash), new byte[1]);
    table.put(
        Rows.keyResult(0x9000, "counter/x", "00000000-9000-7000-8000-000000000000"), new byte[1]);
    table.commit(1);

    var reader = new ObjectReader(table, table.snapshot(), "counter/x", /* erasures= */ 0);

    assertThat(reader.firstKeyMillisFrom(1000)).isEqualTo(0x9000);
  }
}
