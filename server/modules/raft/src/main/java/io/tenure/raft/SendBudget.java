package io.tenure.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Limits the bytes of the entries that all of a node's leaders have read for their peers, and have
 * had no answer to.
 *
 * <p>Each group may always have a little on its way to each peer, so that small commits wait for
 * nobody. Beyond that, groups take turns, and one peer gets at most half of the budget. A peer that
 * has none of it may be sent one entry of any size, so that stalled peers do not stop the others.
 *
 * <p>It does no I/O and reads no clock, and any thread may use it.
 */
public final class SendBudget {
  private static final long RESERVED_BYTES = 256 << 10;

  /** Room that was kept for a waiting group is taken back if it stays unused for so many ticks. */
  private static final int MOST_UNUSED_TICKS = 8;

  private final long mostBytes;
  private final Map<String, Long> bytesByPeer = new HashMap<>();
  private final List<Account> waiting = new ArrayList<>();
  private long usedBytes;

  public SendBudget(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  public synchronized long usedBytes() {
    return usedBytes;
  }

  /** What one group has on its way to one peer. */
  final class Account {
    private final String peer;

    /** This includes the next. */
    private long heldBytes;

    private long keptBytes;

    private long wantedBytes;
    private Runnable onRoom = () -> {};
    private int unusedTicks;
    private boolean isClosed;

    Account(String peer) {
      this.peer = peer;
    }

    /**
     * Takes room for an entry. If there is none, the action runs once there is, and must not block.
     */
    boolean tryToTake(long bytes, Runnable onRoom) {
      synchronized (SendBudget.this) {
        if (keptBytes == 0 && !isClosed && costOf(bytes) == 0) {
          heldBytes += bytes; // As nearly always, it stays within its reserve.
          return true;
        }
        if (keptBytes < bytes && !isClosed) {
          wantedBytes = bytes - keptBytes;
          if (!waiting.contains(this)) {
            this.onRoom = () -> {};
            waiting.add(this);
          }
          serveWaiting();
          this.onRoom = onRoom;
        }
        if (keptBytes < bytes || isClosed) {
          return false;
        }
        keptBytes -= bytes;

        unusedTicks = 0;
        return true;
      }
    }

    void release(long bytes) {
      synchronized (SendBudget.this) {
        if (!isClosed) {
          add(-bytes);
          serveWaiting();
        }
      }
    }

    /** To be called a few times a second, since a group that waited may no longer want to send. */
    void tick() {
      synchronized (SendBudget.this) {
        if (++unusedTicks == MOST_UNUSED_TICKS) {
          long bytes = keptBytes;
          keptBytes = 0;
          release(bytes);
        }
      }
    }

    void close() {
      synchronized (SendBudget.this) {
        waiting.remove(this);
        release(heldBytes);
        isClosed = true;
      }
    }

    private void add(long bytes) {
      long cost = costOf(bytes);
      if (cost != 0) {
        usedBytes += cost;
        bytesByPeer.merge(peer, cost, Long::sum);
        bytesByPeer.remove(peer, 0L);
      }
      heldBytes += bytes;
    }

    /** By how much these bytes would change what it holds beyond its reserve. */
    private long costOf(long bytes) {
      return Math.max(0, heldBytes + bytes - RESERVED_BYTES)
          - Math.max(0, heldBytes - RESERVED_BYTES);
    }
  }

  private void serveWaiting() {
    if (waiting.isEmpty()) {
      return;
    }
    Set<String> fullPeers = new HashSet<>();
    for (Account account : List.copyOf(waiting)) {
      long cost = account.costOf(account.wantedBytes);
      if (cost == 0 || (!fullPeers.contains(account.peer) && hasRoomFor(account.peer, cost))) {
        waiting.remove(account);
        account.add(account.wantedBytes);
        account.keptBytes += account.wantedBytes;
        account.unusedTicks = 0;
        account.onRoom.run();
      } else {
        fullPeers.add(account.peer);
      }
    }
  }

  private boolean hasRoomFor(String peer, long bytes) {
    long peersBytes = bytesByPeer.getOrDefault(peer, 0L);
    return peersBytes == 0
        || (peersBytes + bytes <= mostBytes / 2 && usedBytes + bytes <= mostBytes);
  }
}
