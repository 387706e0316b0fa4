package io.tenure.raft.log;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * A large entry whose data stay on disk until they are asked for. JRaft often wants only the term.
 */
public final class UnreadEntry extends LogEntry {
  private final int sizeBytes;
  private final Supplier<LogEntry> reading;
  private final Runnable onMissing;
  private boolean hasRead;

  /**
   * @param onMissing must stop the replica, since whoever has asked for the data then gets none
   */
  UnreadEntry(LogId id, int sizeBytes, Supplier<LogEntry> reading, Runnable onMissing) {
    super(EntryType.ENTRY_TYPE_DATA);
    setId(id);
    this.sizeBytes = sizeBytes;
    this.reading = reading;
    this.onMissing = onMissing;
  }

  public int sizeBytes() {
    return sizeBytes;
  }

  /** The whole entry, or null if it is damaged or has left the log. */
  public LogEntry read() {
    LogEntry whole = reading.get();
    return whole != null && whole.getId().equals(getId()) ? whole : null;
  }

  @Override
  public ByteBuffer getData() {
    if (!hasRead) {
      hasRead = true;
      LogEntry whole = read();
      if (whole == null) {
        onMissing.run();
      } else {
        setData(whole.getData());
      }
    }
    return super.getData();
  }

  @Override
  public ByteBuffer sliceData() {
    return getData().slice();
  }

  @Override
  public ByteBuffer getReadOnlyData() {
    return getData().asReadOnlyBuffer();
  }
}
