package io.tenure.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.FileDescriptor;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * An event loop that can run on another loop's thread while the load is light.
 *
 * <p>A WebSocket belongs to its lane's rooms, and so cannot move to another loop. Without this, a
 * few thousand requests a second keep every loop's thread waking, each for a request or two. So a
 * whole loop can become the <em>guest</em> of a <em>carrier</em>: its own thread sleeps, and the
 * carrier's runs its tasks and timers, and watches its epoll descriptor like a socket. That takes
 * two system calls, however many sockets the guest has. A loop is run by one thread at a time, and
 * changes threads only between tasks.
 *
 * <p>A carrier that has had no rest for some milliseconds sends its guests home at once, so a
 * burst, such as one post to a huge room, still gets every thread.
 */
public final class SharedEventLoop extends SingleThreadIoEventLoop {
  private static final long LONGEST_WITHOUT_REST_NANOS = Duration.ofMillis(4).toNanos();
  private static final long ALONE_AFTER_BURST_NANOS = Duration.ofMillis(500).toNanos();
  private static final long GUEST_SLICE_NANOS = Duration.ofMillis(1).toNanos();

  /** A guest that has read nothing for so long has no say in how long the thread may nap. */
  private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  private final PollCoalescer poller;
  private final IoHandlerContext withGuests = new WithGuests();
  private final List<Guest> guests = new ArrayList<>();
  private volatile Supplier<SharedEventLoop> wantedCarrier = () -> this;
  private volatile SharedEventLoop carrier = this;

  /** The carrier's thread. It is null while this loop is at home, or on its way. */
  private volatile Thread borrower;

  private volatile long aloneUntilNanos = System.nanoTime();
  private long restedNanos = System.nanoTime();

  /** The handlers must be {@link PollCoalescer}s over epoll. */
  SharedEventLoop(IoEventLoopGroup group, Executor threads, IoHandlerFactory handlers) {
    super(group, threads, handlers);
    poller = (PollCoalescer) ioHandler();
  }

  /** Says on whose thread this loop should run. It is asked often, and on any thread. */
  public void follow(Supplier<SharedEventLoop> wanted) {
    wantedCarrier = wanted;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return isAtHome() ? super.inEventLoop(thread) : thread.equals(borrower);
  }

  @Override
  public void execute(Runnable task) {
    super.execute(task);
    // If it changes after this, the next thread sees the task before it sleeps.
    SharedEventLoop present = carrier;
    if (!present.equals(this)) {
      present.poller.wakeup();
    }
  }

  /** How long this thread may leave all of its sockets unread. Only that thread may ask. */
  long patienceNanos(ToLongFunction<Executor> ofLoop) {
    long leastNanos = ofLoop.applyAsLong(this);
    for (Guest guest : guests) {
      if (System.nanoTime() - guest.readNanos < QUIET_NANOS) {
        leastNanos = Math.min(leastNanos, ofLoop.applyAsLong(guest.loop));
      }
    }
    return leastNanos;
  }

  @Override
  protected int runIo() {
    long nowNanos = System.nanoTime();
    SharedEventLoop wanted = wantedCarrier.get();
    if (!guests.isEmpty()) {
      return runWithGuests(nowNanos, /* keepsGuests= */ wanted.equals(this));
    }
    if (wanted.equals(this) || isShuttingDown() || !wanted.takesGuests(nowNanos)) {
      return super.runIo();
    }
    visit(wanted);
    return 0;
  }

  private boolean isAtHome() {
    return carrier.equals(this);
  }

  private boolean takesGuests(long nowNanos) {
    return isAtHome() && !isShuttingDown() && nowNanos - aloneUntilNanos > 0;
  }

  /** Returns once the loop has been sent home. */
  private void visit(SharedEventLoop other) {
    var guest = new Guest(this, other);
    carrier = other;
    other.execute(() -> other.welcome(guest));
    while (!isAtHome()) {
      LockSupport.park(this);
    }
  }

  private void welcome(Guest guest) {
    if (!takesGuests(System.nanoTime())) {
      guest.goHome();
      return;
    }
    try {
      guest.registration = poller.register(guest);
      guest.registration.submit(EpollIoOps.EPOLLIN);
    } catch (Exception _) {
      // The kernel limits how many descriptors may be watched. Sharing is only a saving.
      aloneUntilNanos = System.nanoTime() + ALONE_AFTER_BURST_NANOS;
      guest.goHome();
      return;
    }
    guest.loop.borrower = Thread.currentThread();
    guests.add(guest);
    restedNanos = System.nanoTime();
  }

  private int runWithGuests(long nowNanos, boolean keepsGuests) {
    if (nowNanos - restedNanos > LONGEST_WITHOUT_REST_NANOS) {
      aloneUntilNanos = nowNanos + ALONE_AFTER_BURST_NANOS;
    }
    for (int i = guests.size() - 1; i >= 0; i--) {
      SharedEventLoop loop = guests.get(i).loop;
      boolean stays = loop.wantedCarrier.get().equals(this) && !loop.isShuttingDown();
      if (!keepsGuests || !stays || !takesGuests(nowNanos)) {
        guests.remove(i).goHome();
      }
    }
    boolean mayRest = withGuests.canBlock();
    int events = poller.run(withGuests);
    if (mayRest) {
      restedNanos = System.nanoTime();
    }
    for (int i = 0; i < guests.size(); i++) {
      SharedEventLoop loop = guests.get(i).loop;
      if (loop.hasWork()) {
        loop.runAllTasks(GUEST_SLICE_NANOS);
      }
    }
    return events;
  }

  private boolean hasWork() {
    return hasTasks() || hasScheduledTasks();
  }

  /** Tells the poller of the tasks and timers of all the loops on this thread. */
  private final class WithGuests implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      for (int i = 0; i < guests.size(); i++) {
        if (guests.get(i).loop.hasWork()) {
          return false;
        }
      }
      return !hasWork();
    }

    @Override
    public long delayNanos(long nowNanos) {
      return earliest().delayNanos(nowNanos);
    }

    @Override
    public long deadlineNanos() {
      return earliest().deadlineNanos();
    }

    private SharedEventLoop earliest() {
      SharedEventLoop earliest = SharedEventLoop.this;
      for (int i = 0; i < guests.size(); i++) {
        SharedEventLoop loop = guests.get(i).loop;
        earliest = loop.deadlineNanos() < earliest.deadlineNanos() ? loop : earliest;
      }
      return earliest;
    }
  }

  /** One stay of a loop with a carrier, whose poller takes it for a socket. */
  private static final class Guest implements EpollIoHandle, IoHandlerContext {
    final SharedEventLoop loop;
    IoRegistration registration;
    long readNanos = System.nanoTime() - QUIET_NANOS;

    private final SharedEventLoop carrier;
    private final Thread ownThread = Thread.currentThread();

    Guest(SharedEventLoop loop, SharedEventLoop carrier) {
      this.loop = loop;
      this.carrier = carrier;
    }

    void goHome() {
      if (registration != null) {
        registration.cancel();
      }
      loop.borrower = null;
      loop.carrier = loop;
      LockSupport.unpark(ownThread);
    }

    @Override
    public FileDescriptor fd() {
      return descriptorOf(loop.poller.sockets);
    }

    @Override
    public void handle(IoRegistration ready, IoEvent event) {
      readNanos = System.nanoTime();
      // The carrier's poller has counted one event for all of these.
      carrier.poller.countEvents(loop.poller.sockets.run(this) - 1);
    }

    @Override
    public void close() {}

    @Override
    public boolean canBlock() {
      return false;
    }

    @Override
    public long delayNanos(long nowNanos) {
      return 0;
    }

    @Override
    public long deadlineNanos() {
      return 0;
    }
  }

  /** Netty keeps it private. A test fails if an upgrade changes that. */
  private static FileDescriptor descriptorOf(IoHandler epoll) {
    try {
      Field field = EpollIoHandler.class.getDeclaredField("epollFd");
      field.setAccessible(true);
      return (FileDescriptor) field.get(epoll);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Netty's epoll handler has changed", e);
    }
  }
}
