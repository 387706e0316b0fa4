package io.tenure.net;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.tenure.loop.Poller;
import io.tenure.loop.Watch;
import java.lang.reflect.Field;

/** One loop's sockets: epoll where there is one, and NIO elsewhere. */
final class SocketPoller implements Poller {
  final IoHandler handler;

  private final CarriedEventLoop events;
  private final PollContext context = new PollContext();

  /** Null without epoll. */
  private final FileDescriptor descriptor;

  /** Null without epoll. */
  private volatile EpollWatch.Member member;

  private Runnable onReady;

  SocketPoller(CarriedEventLoop events) {
    this.events = events;
    if (Epoll.isAvailable()) {
      IoHandler epoll = EpollIoHandler.newFactory().newHandler(events);
      handler = new DirectIo(epoll);
      descriptor = descriptorOf(epoll);
    } else {
      handler = NioIoHandler.newFactory().newHandler(events);
      descriptor = null;
    }
    handler.initialize();
  }

  /** Netty has no method for it. Every test that opens a socket fails if the field is renamed. */
  private static FileDescriptor descriptorOf(IoHandler epoll) {
    try {
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return (FileDescriptor) field.get(epoll);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Netty's epoll has changed", e);
    }
  }

  IoRegistration register(IoHandle handle) throws Exception {
    return new IdleRegistration(handler.register(handle));
  }

  @Override
  public int pollNow() {
    return context.run(handler, /* sleep= */ null);
  }

  @Override
  public long servedNanos() {
    return context.servedNanos();
  }

  @Override
  public Watch newWatch() {
    return canShareWatch() ? new EpollWatch() : new OwnWatch();
  }

  @Override
  public boolean canShareWatch() {
    return descriptor != null;
  }

  @Override
  public void join(Watch watch, Runnable onReady) {
    this.onReady = onReady;
    if (watch instanceof EpollWatch shared) {
      member = shared.add(descriptor, onReady);
    }
  }

  @Override
  public void rearm() {
    if (member != null) {
      member.rearm();
    }
  }

  @Override
  public void leaveWatch() {
    if (member != null) {
      member.leave();
    }
  }

  @Override
  public long deadlineNanos(long latestNanos) {
    return events.deadlineNanos(latestNanos);
  }

  @Override
  public void queueDueTimers() {
    events.queueDueTimers();
  }

  /** One selector cannot watch another, so the loop's only thread waits in the loop's own. */
  private final class OwnWatch implements Watch {
    @Override
    public void await(Sleep sleep) {
      context.run(handler, sleep);
    }

    /** Its handlers have run already, but may have set timers. */
    @Override
    public void announce() {
      onReady.run();
    }

    @Override
    public void look() {
      // Being announced is enough to make the loop poll.
    }

    @Override
    public void wake() {
      handler.wakeup();
    }

    @Override
    public void close() {
      // The selector belongs to the loop.
    }
  }
}
