package io.tenure.bench.drive;

import java.util.Iterator;
import java.util.concurrent.atomic.AtomicInteger;

/** Opens a lane's sockets a few at a time, so as not to overflow an edge's backlog. */
record SocketOpener(Iterator<Socket> sockets, AtomicInteger unopened) {
  private static final int AT_ONCE = 128;

  void start() {
    for (int i = 0; i < AT_ONCE; i++) {
      openNext();
    }
  }

  private void openNext() {
    if (sockets.hasNext()) {
      sockets.next().open(this::opened);
    }
  }

  private void opened() {
    unopened.decrementAndGet();
    openNext();
  }
}
