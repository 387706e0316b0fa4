package io.tenure.raft;

import com.google.protobuf.Message;
import io.tenure.flow.ByteBudget;
import io.tenure.group.Machine;
import io.tenure.kv.DiskException;
import io.tenure.loop.CarriedLoop;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.EndOfPass;
import io.tenure.loop.Loop;
import io.tenure.loop.LoopPool;
import io.tenure.loop.Stopwatch;
import io.tenure.wire.Address;
import io.tenure.wire.Receiver;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs a group's machines, one after another, on the group's own loop. Their entries, messages and
 * timers all run there, so they need no lock. It shares its pool's threads with other loops, which
 * soon get another if it waits for its disk.
 */
final class MachineRunner implements Receiver, AutoCloseable {
  private final CarriedLoop loop;
  private final Inbox inbox;
  private final Stopwatch working = new Stopwatch();

  private volatile Life life;

  MachineRunner(LoopPool pool, ByteBudget inboxBudget) {
    loop = pool.newLoop();
    loop.goFirst();
    inbox = new Inbox(loop, inboxBudget);
  }

  /** Any thread may call this. */
  void execute(Runnable task) {
    loop.execute(task);
  }

  /** The loop's other tasks, and the other loops of its pool, get a turn before each run. */
  EndOfPass afterOthers(Runnable work) {
    return new EndOfPass(loop, work);
  }

  /** For the loop. Nobody waits for what it does next. */
  void giveWay() {
    loop.giveWay();
  }

  /** For the loop. Its table's failures blow this fuse. */
  void start(FailureLatch latch, Function<Loop, Machine> maker) {
    Life next = new Life(latch);
    working.start();
    try {
      next.machine = maker.apply(next);
    } finally {
      working.stop();
    }
    life = next;
  }

  /** For the loop. The machine will not run again, and its table may be closed. */
  void dropMachine() {
    life = null;
  }

  /** The same for any other thread, which waits for the loop. */
  void stop() {
    execute(this::dropMachine);
    awaitTasks();
  }

  void awaitTasks() {
    var done = new CompletableFuture<Void>();
    execute(() -> done.complete(null));
    done.join();
  }

  /** For the loop. Calls the machine, unless it has stopped or its fuse has blown. */
  void call(FailureLatch latch, Consumer<Machine> action) {
    Life current = life;
    if (current != null && !latch.isBlown()) {
      working.start();
      try {
        action.accept(current.machine);
      } finally {
        working.stop();
      }
    }
  }

  long messageWaitNanos() {
    return inbox.waitNanos();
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
    public long passNanos() {
      return loop.passNanos();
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
    public void atEndOfPass(Runnable task) {
      loop.atEndOfPass(() -> run(task));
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
