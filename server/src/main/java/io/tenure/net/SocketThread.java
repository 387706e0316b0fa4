package io.tenure.net;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/**
 * A daemon thread that may serve sockets. Netty's buffers and thread-local variables are quicker on
 * its own class of thread.
 */
public abstract class SocketThread extends FastThreadLocalThread {
  protected SocketThread(String name, long stackBytes) {
    // Only if it is given a task does Netty count on the cleaning up below, and let a thread cache.
    super(null, () -> {}, name, stackBytes);
    setDaemon(true);
  }

  protected abstract void work();

  @Override
  public final void run() {
    try {
      work();
    } finally {
      FastThreadLocal.removeAll();
    }
  }
}
