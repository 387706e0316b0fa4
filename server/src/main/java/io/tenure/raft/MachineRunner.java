package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.group.Machine;
import io.tenure.kv.DiskException;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.Loop;
import io.tenure.loop.Stopwatch;
import io.tenure.loop.ThreadLoop;
import io.tenure.wire.Address;
import io.tenure.wire.Receiver;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs a group's machines, one after another, and one call at a time. Messages and timers run on
 * the machine loop. Entries are applied on JRaft's thread under the same lock, which saves a hop
 * and lets a slow machine slow the log down.
 */
final class MachineRunner implements Receiver, AutoCloseable {
  private final ThreadLoop loop;
  private final Inbox inbox;
  private final Stopwatch working = new Stopwatch();

  /** Fair, so that a long replay cannot shut the loop out. */
  private final Lock lock = new ReentrantLock(true);

  private volatile Life life;

  MachineRunner(String name, ByteBudget inboxBudget) {
    loop = new ThreadLoop(name);
    inbox =
        new Inbox(deliveries -> loop.execute(() -> inOneTurnAtTheLock(deliveries)), inboxBudget);
  }

  /** Replaces the machine. Its table's failures blow this fuse. */
  void start(FailureLatch latch, Function<Loop, Machine> maker) {
    exclusively(
        () -> {
          Life next = new Life(latch);
          life = null;
          next.machine = maker.apply(next);
          life = next;
        });
  }

  /** Once this returns, the machine will not run again, and its table may be closed. */
  void stop() {
    exclusively(() -> life = null);
  }

  /** Calls the machine on this thread, unless it has stopped or its fuse has blown. */
  void call(FailureLatch latch, Consumer<Machine> action) {
    exclusively(
        () -> {
          if (life != null && !latch.isBlown()) {
            action.accept(life.machine);
          }
        });
  }

  boolean isStuck() {
    return working.isStuck();
  }

  @Override
  public void receive(Address from, Message message) {
    Life current = life;
    if (current != null) {
      inbox.offer(message, () -> current.run(() -> current.machine.receive(from, message)));
    }
  }

  @Override
  public void linkLost(String node) {
    Life current = life;
    if (current != null) {
      current.execute(() -> current.machine.linkLost(node));
    }
  }

  @Override
  public void close() {
    inbox.close();
    loop.close();
  }

  /** Otherwise a busy applier would let in just one message for each entry. */
  private void inOneTurnAtTheLock(Runnable calls) {
    lock.lock();
    try {
      calls.run();
    } finally {
      lock.unlock();
    }
  }

  private void exclusively(Runnable work) {
    lock.lock();
    working.start();
    try {
      work.run();
    } finally {
      working.stop();
      lock.unlock();
    }
  }

  /** The loop as one machine sees it. Its tasks die with it. */
  private final class Life implements Loop {
    private final FailureLatch latch;
    private Machine machine;

    Life(FailureLatch latch) {
      this.latch = latch;
    }

    @Override
    public long nanoTime() {
      return loop.nanoTime();
    }

    @Override
    public long wallMillis() {
      return loop.wallMillis();
    }

    @Override
    public CpuLoad cpuLoad() {
      return loop.cpuLoad();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(() -> run(task));
    }

    @Override
    public void after(long delayNanos, Runnable task) {
      loop.after(delayNanos, () -> run(task));
    }

    @Override
    public void nextTick(long periodNanos, Runnable task) {
      loop.nextTick(periodNanos, () -> run(task));
    }

    void run(Runnable task) {
      call(
          latch,
          _ -> {
            try {
              if (equals(life)) {
                task.run();
              }
            } catch (DiskException e) {
              latch.blow(e);
            }
          });
    }
  }
}
