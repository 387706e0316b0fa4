package io.tenure.net;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.tenure.loop.SystemLoop;

/** Lets protocol logic share a thread with the sockets that it serves. */
public record NettyLoop(EventLoop events) implements SystemLoop {
  @Override
  public void execute(Runnable task) {
    events.execute(() -> run(task));
  }

  @Override
  public void after(long delayNanos, Runnable task) {
    events.schedule(() -> run(task), delayNanos, NANOSECONDS);
  }

  /** Netty would log a task's exception, or hide it, and carry on with half-changed state. */
  private static void run(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error bug) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, bug);
    }
  }
}
