package io.tenure.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.tenure.loop.CpuLoad;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Has a busy event loop look at its sockets only now and then, as a network card does with its
 * interrupts. Waking a thread costs more than serving a request, so requests had better share that.
 * Timers never wait. Other threads' tasks wait only on a loop for clients, and only if it is about
 * to poll anyway. Its answers then go out in the same pass in which it reads.
 */
final class PollCoalescer implements IoHandler {
  private final IoHandler sockets;
  private final PollPace pace;
  private final boolean tasksMayWait;

  /** Written before {@link #napping}. A task that comes from this time on does not end the nap. */
  private volatile long undisturbedFromNanos;

  private volatile Thread napping;

  /** {@code patienceNanos} says, on the loop's thread, how long a request may be left to wait. */
  PollCoalescer(IoHandler sockets, LongSupplier patienceNanos, boolean tasksMayWait) {
    this.tasksMayWait = tasksMayWait;
    this.sockets = sockets;
    this.pace =
        new PollPace(patienceNanos, () -> CpuLoad.current() == CpuLoad.LIGHT, System.nanoTime());
  }

  @Override
  public int run(IoHandlerContext loop) {
    long nowNanos = System.nanoTime();
    long waitNanos = pace.waitNanos(nowNanos);
    if (waitNanos > 0) {
      undisturbedFromNanos = nowNanos + waitNanos - (tasksMayWait ? pace.taskWaitNanos() : 0);
      nap(loop, Math.min(waitNanos, loop.delayNanos(nowNanos)));
      return 0;
    }
    int events = sockets.run(loop);
    pace.polled(nowNanos, events);
    return events;
  }

  private void nap(IoHandlerContext loop, long nanos) {
    napping = Thread.currentThread();
    // Whoever adds a task from here on sees the thread; one that was added before is seen here.
    if (loop.canBlock()) {
      LockSupport.parkNanos(this, nanos);
    }
    napping = null;
  }

  @Override
  public void wakeup() {
    Thread thread = napping;
    if (thread == null) {
      sockets.wakeup();
    } else if (System.nanoTime() - undisturbedFromNanos < 0) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void initialize() {
    sockets.initialize();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return new IdleRegistration(sockets.register(handle));
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return sockets.isCompatible(type);
  }

  @Override
  public void prepareToDestroy() {
    sockets.prepareToDestroy();
  }

  @Override
  public void destroy() {
    sockets.destroy();
  }
}
