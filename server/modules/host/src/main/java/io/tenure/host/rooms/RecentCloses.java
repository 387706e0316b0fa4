package io.tenure.host.rooms;

import io.tenure.host.reply.SocketPayloads;
import io.tenure.runtime.SocketOutput;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * The sockets that this host's objects have lately closed. A lane that is between two subscriptions
 * misses such a close, and a client can bring that about by flooding its room. So each new
 * subscription is told again. An edge passes over a socket that has gone.
 */
public final class RecentCloses {
  private static final long KEEP_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int MOST_BYTES = 2 << 20;
  private static final int ENTRY_OVERHEAD_BYTES = 512;
  private static final int SOCKET_OVERHEAD_BYTES = 64;

  private record Entry(String object, SocketOutput close, long atNanos, long bytes) {}

  private final LongSupplier nanoTime;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private long bytes;

  RecentCloses(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Keeps the closes among the outputs of a turn that has been saved. */
  public void remember(String object, List<SocketOutput> outputs) {
    for (SocketOutput output : outputs) {
      if (output instanceof SocketOutput.Close) {
        long size = ENTRY_OVERHEAD_BYTES + 2L * SocketPayloads.bytesOf(List.of(output));
        for (String socket : output.sockets()) {
          size += SOCKET_OVERHEAD_BYTES + socket.length();
        }
        entries.add(new Entry(object, output, nanoTime.getAsLong(), size));
        bytes += size;
      }
    }
    forgetOld();
  }

  public List<SocketOutput> of(String object) {
    forgetOld();
    return entries.stream().filter(it -> it.object().equals(object)).map(Entry::close).toList();
  }

  private void forgetOld() {
    while (!entries.isEmpty()
        && (bytes > MOST_BYTES || nanoTime.getAsLong() - entries.peek().atNanos() > KEEP_NANOS)) {
      bytes -= entries.remove().bytes();
    }
  }
}
