package io.tenure.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoHandler;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import io.netty.util.concurrent.ThreadAwareExecutor;
import io.tenure.loop.Watch;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** An epoll that watches the epolls of a pool's loops, so that one thread can wait for them all. */
final class EpollWatch implements Watch {
  private static final int EPOLLONESHOT = 1 << 30;
  private static final EpollIoOps INPUT_ONCE =
      EpollIoOps.valueOf(EpollIoOps.EPOLLIN.value() | EPOLLONESHOT);

  /** Only the thread that uses the watch may change who is in it. */
  private final Queue<Runnable> changes = new ConcurrentLinkedQueue<>();

  private final List<Member> found = new ArrayList<>();
  private final PollContext context = new PollContext();
  private final IoHandler epoll = EpollIoHandler.newFactory().newHandler(new Changes());

  EpollWatch() {
    epoll.initialize();
  }

  /** Any thread may call this. It takes effect when the watch is next used. */
  Member add(FileDescriptor descriptor, Runnable onReady) {
    var member = new Member(descriptor, onReady);
    changes.add(member::register);
    return member;
  }

  @Override
  public void await(Sleep sleep) {
    for (Runnable change = changes.poll(); change != null; change = changes.poll()) {
      change.run();
    }
    context.run(epoll, sleep);
  }

  @Override
  public void look() {
    await(/* sleep= */ null);
  }

  @Override
  public void announce() {
    for (int i = 0; i < found.size(); i++) {
      found.get(i).onReady.run();
    }
    found.clear();
  }

  @Override
  public void wake() {
    epoll.wakeup();
  }

  @Override
  public void close() {
    epoll.destroy();
  }

  /** One loop's epoll. Its lock keeps it from being used once its descriptor may be closed. */
  final class Member implements EpollIoHandle {
    private final FileDescriptor descriptor;
    private final Runnable onReady;
    private IoRegistration registration;
    private boolean hasLeft;

    private Member(FileDescriptor descriptor, Runnable onReady) {
      this.descriptor = descriptor;
      this.onReady = onReady;
    }

    private synchronized void register() {
      try {
        registration = hasLeft ? null : epoll.register(this);
      } catch (Exception e) {
        throw new IllegalStateException("cannot watch a loop's sockets", e);
      }
      rearm();
    }

    synchronized void rearm() {
      if (registration != null) {
        registration.submit(INPUT_ONCE);
      }
    }

    synchronized void leave() {
      hasLeft = true;
      if (registration != null) {
        registration.cancel();
        registration = null;
      }
    }

    @Override
    public FileDescriptor fd() {
      return descriptor;
    }

    @Override
    public void handle(IoRegistration ignored, IoEvent event) {
      found.add(this);
    }

    @Override
    public void close() {
      // The descriptor belongs to its own loop.
    }
  }

  private final class Changes implements ThreadAwareExecutor {
    @Override
    public boolean isExecutorThread(Thread thread) {
      return false;
    }

    @Override
    public void execute(Runnable change) {
      changes.add(change);
    }
  }
}
