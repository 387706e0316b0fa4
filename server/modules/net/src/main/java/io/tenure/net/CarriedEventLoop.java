package io.tenure.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A {@link NettyLoop} as Netty sees it. Netty's own {@code ManualIoEventLoop} cannot change its
 * thread, which a loop may do with every turn.
 */
final class CarriedEventLoop extends AbstractScheduledEventExecutor implements IoEventLoop {
  /** Closing a channel takes a few tasks, each of which asks for the next. */
  private static final int ROUNDS_BEFORE_END = 16;

  final NettyLoop loop;
  final SocketPoller sockets;

  private final AtomicBoolean isShuttingDown = new AtomicBoolean();
  private final Promise<Void> termination = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);

  CarriedEventLoop(NettyLoop loop, IoEventLoopGroup group) {
    super(group);
    this.loop = loop;
    this.sockets = new SocketPoller(this);
  }

  /** On the system's clock. */
  long deadlineNanos(long latestNanos) {
    long ownNanos = nextScheduledTaskDeadlineNanos();
    boolean isSooner = ownNanos != -1 && ownNanos < ownTimeOf(latestNanos);
    return isSooner ? ownNanos + ticker().initialNanoTime() : latestNanos;
  }

  private long ownTimeOf(long systemNanos) {
    return systemNanos - ticker().initialNanoTime();
  }

  void queueDueTimers() {
    long nowNanos = ownTimeOf(loop.passNanos());
    for (Runnable due = pollScheduledTask(nowNanos);
        due != null;
        due = pollScheduledTask(nowNanos)) {
      loop.execute(due);
    }
  }

  /** Netty expects that what its tasks throw is only logged. */
  @Override
  public void execute(Runnable task) {
    if (isShutdown()) {
      throw new RejectedExecutionException("the loop has ended");
    }
    loop.execute(() -> safeExecute(task));
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return loop.isOn(thread);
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
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    if (!inEventLoop()) {
      return submit(() -> sockets.register(handle));
    }
    try {
      return newSucceededFuture(sockets.register(handle));
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return sockets.handler.isCompatible(type);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> type) {
    return sockets.handler.getClass().equals(type);
  }

  /** Closes all channels and ends, without a quiet period. */
  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    if (isShuttingDown.compareAndSet(false, true)) {
      execute(sockets.handler::prepareToDestroy);
      endAfter(ROUNDS_BEFORE_END);
    }
    return termination;
  }

  private void endAfter(int rounds) {
    loop.execute(rounds > 0 ? () -> endAfter(rounds - 1) : this::end);
  }

  private void end() {
    cancelScheduledTasks();
    loop.close();
    sockets.handler.prepareToDestroy();
    sockets.handler.destroy();
    termination.setSuccess(null);
  }

  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    shutdownGracefully();
  }

  @Override
  public Future<?> terminationFuture() {
    return termination;
  }

  @Override
  public boolean isShuttingDown() {
    return isShuttingDown.get();
  }

  @Override
  public boolean isShutdown() {
    return termination.isDone();
  }

  @Override
  public boolean isTerminated() {
    return termination.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return termination.await(timeout, unit);
  }
}
