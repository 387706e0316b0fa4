package io.tenure.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.unix.FileDescriptor;
import io.tenure.loop.Poller;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * One loop's sockets: epoll where there is one, and NIO elsewhere. An epoll can watch another, so
 * one thread can wait for the sockets of several loops, and none of them has to move.
 */
final class SocketPoller implements Poller {
  final IoHandler handler;

  private final CarriedEventLoop events;
  private final Context context = new Context();
  private final List<IoRegistration> watched = new ArrayList<>();

  /** This poller, as something that another can watch. Null without epoll. */
  private final Readiness readiness;

  private LongSupplier patienceNanos = () -> 0;
  private boolean servesClients;
  private long servedNanos;

  SocketPoller(CarriedEventLoop events) {
    this.events = events;
    if (Epoll.isAvailable()) {
      IoHandler epoll = EpollIoHandler.newFactory().newHandler(events);
      handler = new DirectIo(epoll);
      readiness = new Readiness(descriptorOf(epoll));
    } else {
      handler = NioIoHandler.newFactory().newHandler(events);
      readiness = null;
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

  void allowPauses(LongSupplier patienceNanos, boolean servesClients) {
    this.patienceNanos = patienceNanos;
    this.servesClients = servesClients;
  }

  IoRegistration register(IoHandle handle) throws Exception {
    return new IdleRegistration(handler.register(handle));
  }

  @Override
  public int pollNow() {
    return run(null);
  }

  @Override
  public int poll(Sleep sleep) {
    return run(sleep);
  }

  private int run(Sleep sleep) {
    context.sleep = sleep;
    servedNanos = 0;
    return handler.run(context);
  }

  @Override
  public void wake() {
    handler.wakeup();
  }

  @Override
  public long servedNanos() {
    return servedNanos;
  }

  @Override
  public long patienceNanos() {
    return patienceNanos.getAsLong();
  }

  @Override
  public boolean servesClients() {
    return servesClients;
  }

  @Override
  public boolean canShareThread() {
    return readiness != null;
  }

  @Override
  public void watch(Poller other) {
    try {
      IoRegistration registration = handler.register(((SocketPoller) other).readiness);
      watched.add(registration);
      registration.submit(EpollIoOps.EPOLLIN);
    } catch (Exception e) {
      throw new IllegalStateException("cannot watch another loop's sockets", e);
    }
  }

  @Override
  public void watchNone() {
    watched.forEach(IoRegistration::cancel);
    watched.clear();
  }

  @Override
  public boolean takeReadiness() {
    boolean wasReady = readiness.isReady;
    readiness.isReady = false;
    servedNanos = 0;
    return wasReady;
  }

  @Override
  public long deadlineNanos(long latestNanos) {
    return events.deadlineNanos(latestNanos);
  }

  @Override
  public void queueDueTimers() {
    events.queueDueTimers();
  }

  private static final class Readiness implements EpollIoHandle {
    private final FileDescriptor epoll;
    boolean isReady;

    Readiness(FileDescriptor epoll) {
      this.epoll = epoll;
    }

    @Override
    public FileDescriptor fd() {
      return epoll;
    }

    @Override
    public void handle(IoRegistration registration, IoEvent event) {
      isReady = true;
    }

    @Override
    public void close() {
      // The descriptor belongs to its own handler.
    }
  }

  private final class Context implements IoHandlerContext {
    /** Null if the poll must not wait. */
    Sleep sleep;

    @Override
    public boolean canBlock() {
      return sleep != null && sleep.mayGoOn();
    }

    @Override
    public long delayNanos(long ignoredNanos) {
      return sleep == null ? 0 : Math.max(1, sleep.deadlineNanos() - System.nanoTime());
    }

    @Override
    public long deadlineNanos() {
      return sleep == null ? -1 : events.ownTimeOf(sleep.deadlineNanos());
    }

    @Override
    public boolean shouldReportActiveIoTime() {
      return true;
    }

    @Override
    public void reportActiveIoTime(long nanos) {
      servedNanos += nanos;
    }
  }
}
