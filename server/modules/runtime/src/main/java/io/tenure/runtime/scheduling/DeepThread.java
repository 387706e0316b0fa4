package io.tenure.runtime.scheduling;

import io.tenure.loop.Niceness;
import io.tenure.runtime.HostFault;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Lends a very large stack to one other thread, its owner, for native code that recurses without a
 * bound. A turn's own stack has to stay small, since endless recursion in Java fills all of it.
 *
 * <p>Only one of the two threads works at a time, and each sees all that the other has written. It
 * lives as long as its owner, and what it uses counts against the owner's turn.
 */
public final class DeepThread extends Thread {
  /** The system's number for the owner follows, so that the report of a crash leads to the turn. */
  public static final String NAME_PREFIX = "deep-stack-";

  /** This is address space. Only the part that is used takes memory. */
  private static final long STACK_BYTES = 512L << 20;

  private static final long OWNER_CHECK_NANOS = Duration.ofSeconds(5).toNanos();
  private static final ThreadLocal<DeepThread> OF_OWNER = new ThreadLocal<>();

  private final Thread owner = currentThread();

  /** The one of the two that may work now. It alone may touch {@link #task}. */
  private volatile Thread active = owner;

  /** What the active thread is asked to do, or null if it has been given an answer. */
  private Runnable task;

  /** The core to which it is confined. Only the owner touches this. */
  private int core = SharedCore.ANY;

  private volatile boolean isInUse;
  private volatile int systemId;

  private DeepThread() {
    super(
        null,
        null,
        NAME_PREFIX + (currentThread() instanceof TurnThread turn ? turn.systemId() : ""),
        STACK_BYTES,
        /* inheritInheritableThreadLocals= */ false);
    setDaemon(true);
    setContextClassLoader(DeepThread.class.getClassLoader());
  }

  /**
   * Runs the work on the large stack, and waits for its end even if this thread is interrupted.
   *
   * @param whileWaiting runs on this thread now and then, and must not throw
   */
  public static <T> T call(Supplier<T> work, Runnable whileWaiting) {
    DeepThread deep = ofThisThread();
    var job = new FutureTask<T>(work::get);
    int ownCore = SharedCore.stayHere();
    deep.isInUse = true;
    deep.serve(job, ownCore, whileWaiting);
    deep.isInUse = false;
    if (!(currentThread() instanceof TurnThread thread && thread.hasDeputy())) {
      SharedCore.moveFreely();
    }
    return resultOf(job);
  }

  /** For the owner: starts the job, and does what that asks for until it has ended. */
  private void serve(Runnable job, int ownersCore, Runnable whileWaiting) {
    for (Runnable request = job; ; request = null) {
      moveTo(ownersCore);
      passTo(this, request);
      while (!awaitBeingActive(Watchdog.TICK_NANOS)) {
        // Slow work should have any core that is free.
        moveTo(SharedCore.ANY);
        whileWaiting.run();
      }
      if (task == null) {
        return;
      }
      whileWaiting.run();
      task.run();
    }
  }

  /** Runs the work on the owner if the present thread is a deep one, and otherwise right here. */
  public static <T> T callOnOwner(Supplier<T> work) {
    if (!(currentThread() instanceof DeepThread deep)) {
      return work.get();
    }
    var job = new FutureTask<T>(work::get);
    deep.passTo(deep.owner, job);
    while (!deep.awaitBeingActive(OWNER_CHECK_NANOS)) {
      // The owner always answers, since it cannot leave its call before that.
    }
    return resultOf(job);
  }

  public static void runOnOwner(Runnable work) {
    var _ =
        callOnOwner(
            () -> {
              work.run();
              return null;
            });
  }

  private static DeepThread ofThisThread() {
    DeepThread deep = OF_OWNER.get();
    if (deep == null) {
      deep = new DeepThread();
      try {
        deep.start();
      } catch (OutOfMemoryError e) {
        throw new HostFault("the host cannot start a thread with a large stack", e);
      }
      OF_OWNER.set(deep);
      if (currentThread() instanceof TurnThread turnThread) {
        turnThread.setDeepThread(deep);
      }
    }
    return deep;
  }

  @Override
  public void run() {
    // A new thread inherits the one core to which its owner may be confined.
    SharedCore.moveFreely();
    systemId = Niceness.idOfThisThread();
    while (owner.isAlive()) {
      if (awaitBeingActive(OWNER_CHECK_NANOS)) {
        task.run();
        passTo(owner, null);
      }
    }
  }

  boolean isInUse() {
    return isInUse;
  }

  void lowerPriority(int niceness) {
    if (systemId > 0) {
      Niceness.set(systemId, niceness);
    }
  }

  private void moveTo(int wanted) {
    if (core != wanted && systemId > 0) {
      core = wanted;
      SharedCore.confine(systemId, wanted);
    }
  }

  private void passTo(Thread other, Runnable request) {
    task = request;
    active = other;
    LockSupport.unpark(other);
  }

  /** Returns whether the present thread may work now. An interrupt is kept for later. */
  private boolean awaitBeingActive(long mostNanos) {
    Thread self = currentThread();
    long endNanos = System.nanoTime() + mostNanos;
    boolean wasInterrupted = false;
    while (!self.equals(active) && endNanos - System.nanoTime() > 0) {
      wasInterrupted |= interrupted();
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    if (wasInterrupted) {
      self.interrupt();
    }
    return self.equals(active);
  }

  private static <T> T resultOf(FutureTask<T> job) {
    if (job.state() == Future.State.SUCCESS) {
      return job.resultNow();
    } else if (job.exceptionNow() instanceof Error error) {
      throw error;
    }
    throw (RuntimeException) job.exceptionNow();
  }
}
