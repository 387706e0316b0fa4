package io.tenure.raft;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/**
 * A number of bytes that a node's groups share, where each counts what it holds by itself. A group
 * can always fill an equal part, and may take more as long as that fits. While three quarters are
 * free, it may take any amount. Any thread may use it.
 */
public final class SharedRoom {
  private final long mostBytes;
  private final List<Share> shares = new CopyOnWriteArrayList<>();

  SharedRoom(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /** Any thread may ask how much the group holds, until the share is closed. */
  public Share join(LongSupplier heldBytes) {
    var share = new Share(heldBytes);
    shares.add(share);
    return share;
  }

  long heldBytes() {
    return shares.stream().mapToLong(it -> it.heldBytes.getAsLong()).sum();
  }

  /** One group's part. */
  public final class Share implements AutoCloseable {
    private final LongSupplier heldBytes;

    private Share(LongSupplier heldBytes) {
      this.heldBytes = heldBytes;
    }

    public boolean hasRoomFor(long bytes) {
      if ((heldBytes.getAsLong() + bytes) * shares.size() <= mostBytes) {
        return true;
      }
      long allBytes = SharedRoom.this.heldBytes();
      return allBytes + bytes <= mostBytes || allBytes <= mostBytes / 4;
    }

    @Override
    public void close() {
      shares.remove(this);
    }
  }
}
