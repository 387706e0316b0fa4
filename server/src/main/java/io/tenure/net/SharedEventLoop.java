package io.tenure.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.Poller;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jctools.queues.MpscUnboundedArrayQueue;

/** A Netty event loop that has no thread of its own, and lives as long as the process. */
final class SharedEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop, Poller {
  private static final int AWAKE = 0;
  private static final int NAPPING = 1;
  private static final int POLLING = 2;
  private static final int TASKS_PER_PASS = 16;
  private static final long BUSY_POLL_INTERVAL_NANOS = 250_000;

  private final IoHandler sockets;
  private final PollPace pace;
  private final Queue<Runnable> ownTasks = new ArrayDeque<>();
  private final Queue<Runnable> othersTasks = new MpscUnboundedArrayQueue<>(256);
  private final AtomicInteger state = new AtomicInteger();
  private final Wait wait = new Wait();
  private volatile Thread thread;
  private volatile long napEndsNanos;
  private long polledNanos = System.nanoTime();

  SharedEventLoop(
      IoEventLoopGroup group, IoHandlerFactory polling, ToLongFunction<Executor> patienceNanos) {
    super(group);
    sockets = polling.newHandler(this);
    pace =
        new PollPace(
            () -> patienceNanos.applyAsLong(this),
            () -> CpuLoad.current() == CpuLoad.LIGHT,
            System.nanoTime());
  }

  @Override
  public void moveTo(Thread next) {
    thread = next;
  }

  @Override
  public boolean runSome(long nowNanos) {
    boolean hasRun = false;
    if (pace.waitNanos(nowNanos) <= 0 && nowNanos - polledNanos > BUSY_POLL_INTERVAL_NANOS) {
      hasRun = poll(nowNanos, () -> 0) > 0;
    }
    fetchFromScheduledTaskQueue(ownTasks);
    for (Runnable task = othersTasks.poll(); task != null; task = othersTasks.poll()) {
      ownTasks.add(task);
    }
    for (int i = 0; i < TASKS_PER_PASS && !ownTasks.isEmpty(); i++) {
      safeExecute(ownTasks.remove());
      hasRun = true;
    }
    return hasRun;
  }

  private int poll(long nowNanos, LongSupplier idleNanos) {
    wait.idleNanos = idleNanos;
    wait.activeNanos = 0;
    int events = sockets.run(wait);
    pace.polled(nowNanos, events);
    polledNanos = System.nanoTime();
    return events;
  }

  @Override
  public long await(LongSupplier idleNanos) {
    long nowNanos = System.nanoTime();
    long napNanos = pace.waitNanos(nowNanos);
    if (napNanos > 0) {
      napEndsNanos = nowNanos + napNanos;
      state.set(NAPPING);
      wait.idleNanos = idleNanos;
      LockSupport.parkNanos(this, Math.min(napNanos, wait.nanos()));
      state.set(AWAKE);
      return System.nanoTime() - nowNanos;
    }
    state.set(POLLING);
    poll(nowNanos, idleNanos);
    state.set(AWAKE);
    return polledNanos - nowNanos - wait.activeNanos;
  }

  @Override
  public void wake() {
    int seen = state.get();
    boolean isAboutToPoll = seen == NAPPING && napEndsNanos - System.nanoTime() < 400_000;
    if (seen != AWAKE && !isAboutToPoll && state.compareAndSet(seen, AWAKE)) {
      if (seen == NAPPING) {
        LockSupport.unpark(thread);
      } else {
        sockets.wakeup();
      }
    }
  }

  @Override
  public void execute(Runnable task) {
    if (inEventLoop()) {
      ownTasks.add(task);
    } else {
      othersTasks.add(task);
      wake();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean inEventLoop(Thread asked) {
    return asked == thread;
  }

  @Override
  public IoEventLoop next() {
    return this;
  }

  @Override
  public IoEventLoopGroup parent() {
    return (IoEventLoopGroup) super.parent();
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    promise.channel().unsafe().register(this, promise);
    return promise;
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    return register(promise);
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    if (!inEventLoop()) {
      return submit(() -> sockets.register(handle));
    }
    Promise<IoRegistration> promise = newPromise();
    try {
      return promise.setSuccess(new IdleRegistration(sockets.register(handle)));
    } catch (Exception e) {
      return promise.setFailure(e);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return sockets.isCompatible(type);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> type) {
    return sockets.getClass().equals(type);
  }

  @Override
  public boolean isShuttingDown() {
    return false;
  }

  @Override
  public Future<?> shutdownGracefully(long quiet, long timeout, TimeUnit unit) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Future<?> terminationFuture() {
    return newPromise();
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isShutdown() {
    return false;
  }

  @Override
  public boolean isTerminated() {
    return false;
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) {
    return false;
  }

  private final class Wait implements IoHandlerContext {
    LongSupplier idleNanos;
    long activeNanos;

    long nanos() {
      if (!ownTasks.isEmpty() || !othersTasks.isEmpty()) {
        return 0;
      }
      long timerNanos = nextScheduledTaskNano();
      return Math.min(idleNanos.getAsLong(), timerNanos < 0 ? 1_000_000_000 : timerNanos);
    }

    @Override
    public boolean canBlock() {
      return nanos() > 0;
    }

    @Override
    public long delayNanos(long nowNanos) {
      return Math.max(1, nanos());
    }

    @Override
    public long deadlineNanos() {
      return ticker().nanoTime() + Math.max(1, nanos());
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      activeNanos = nanos;
    }
  }
}
