package io.tenure.testkit;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A block of free ports. They lie below the ephemeral range, so that no outgoing connection takes
 * one while its node is down. Listening on the last keeps other test runs out of the whole block.
 */
public final class Ports implements AutoCloseable {
  private static final int LOWEST = 14_000;
  private static final int EPHEMERAL = 32_768;
  private static final int BLOCK = 50;

  /**
   * A cluster that is started again on other ports still calls its old ones, and would keep a new
   * cluster there from being founded. So the search begins at each of this many blocks in turn.
   */
  private static final int BLOCKS_IN_TURN = 60;

  private static final AtomicInteger NEXT_BLOCK = new AtomicInteger();

  private final ServerSocket guard;

  private Ports(ServerSocket guard) {
    this.guard = guard;
  }

  /** Enough for a {@code dev} cluster of 24 nodes. */
  public static Ports reserve() {
    int start = LOWEST + BLOCK * (NEXT_BLOCK.getAndIncrement() % BLOCKS_IN_TURN);
    for (int first = start; first + BLOCK <= EPHEMERAL; first += BLOCK) {
      Optional<Ports> guarded = listen(first + BLOCK - 1).map(Ports::new);
      if (guarded.isPresent() && guarded.get().areFree()) {
        return guarded.get();
      }
      guarded.ifPresent(Ports::close);
    }
    throw new IllegalStateException("found no " + BLOCK + " free ports in a row");
  }

  public int first() {
    return guard.getLocalPort() - BLOCK + 1;
  }

  private boolean areFree() {
    for (int port = first(); port < guard.getLocalPort(); port++) {
      Optional<ServerSocket> probe = listen(port);
      if (probe.isEmpty()) {
        return false;
      }
      Unchecked.run(probe.get()::close);
    }
    return true;
  }

  private static Optional<ServerSocket> listen(int port) {
    try {
      return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException inUse) {
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    Unchecked.run(guard::close);
  }
}
