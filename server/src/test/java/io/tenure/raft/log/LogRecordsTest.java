package io.tenure.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LogRecordsTest {
  @Test
  void recordIsLarge_itsDataIsCheckedAndReadWhereItLies() {
    byte[] data = new byte[3 << 20];
    new Random(1).nextBytes(data);
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(7, 2));
    entry.setData(ByteBuffer.wrap(data));
    entry.setChecksum(entry.checksum());
    int[] lengths = new int[1];
    List<ByteBuffer> pieces = LogRecords.encode(List.of(entry), lengths);
    ByteBuffer record = ByteBuffer.allocate(lengths[0]);
    pieces.forEach(record::put);
    byte[] bytes = record.array();

    LogEntry read = LogRecords.decode(bytes, 7);

    assertThat(read).isEqualTo(entry);
    assertThat(read.getChecksum()).isEqualTo(entry.getChecksum());
    bytes[data.length / 2] ^= 1;
    assertThat(read.isCorrupted()).isTrue();
    assertThat(LogRecords.decode(bytes, 7)).isNull();
  }
}
