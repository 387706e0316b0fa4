package io.tenure.simulation;

import io.tenure.loop.Loop;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Receiver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** A machine with clocks of its own, whose process can be killed, restarted and frozen. */
final class SimNode {
  private static final long SOME_WALL_MILLIS = 1_800_000_000_000L;

  final NodeInfo info;
  final Map<Integer, Receiver> mailboxes = new TreeMap<>();

  /** Runs each of its tasks. */
  Executor runner = Runnable::run;

  private final World world;
  private final double clockRate;
  private final Consumer<SimNode> boot;
  private final List<Runnable> frozenTasks = new ArrayList<>();
  private Life process;
  private boolean frozen;
  private long wallErrorMillis;
  private long clocksStopAtNanos = Long.MAX_VALUE;

  SimNode(World world, NodeInfo info, double clockRate, Consumer<SimNode> boot) {
    this.world = world;
    this.info = info;
    this.clockRate = clockRate;
    this.boot = boot;
  }

  static long trueWallMillis(World world) {
    return SOME_WALL_MILLIS + world.nowNanos() / 1_000_000;
  }

  String id() {
    return info.getId();
  }

  boolean isAlive() {
    return process != null;
  }

  boolean isRunning() {
    return isAlive() && !frozen;
  }

  /** The present process's loop. Its tasks die with it. */
  Loop loop() {
    return process;
  }

  void start() {
    if (!isAlive()) {
      process = new Life();
      boot.accept(this);
    }
  }

  void kill() {
    if (isAlive()) {
      process.dead = true;
      process = null;
      mailboxes.clear();
    }
  }

  void freeze() {
    frozen = true;
  }

  void thaw() {
    frozen = false;
    List<Runnable> due = List.copyOf(frozenTasks);
    frozenTasks.clear();
    due.forEach(Runnable::run);
  }

  /** By this machine's clock. */
  long nanosSince(long trueNanos) {
    return (long) ((world.nowNanos() - trueNanos) * clockRate);
  }

  /** Its timers still fire, but by its clocks no lease ever ends. */
  void stopClocks() {
    clocksStopAtNanos = world.nowNanos();
  }

  void setWallError(long millis) {
    wallErrorMillis = millis;
  }

  private final class Life implements Loop {
    // Anywhere at all, so that code which compares readings instead of subtracting them fails.
    private final long originNanos =
        world.chance(0.2)
            ? Long.MAX_VALUE - world.nanosBetween(0, 20_000)
            : world.random.nextLong();
    private boolean dead;

    @Override
    public long nanoTime() {
      return originNanos + (long) (Math.min(world.nowNanos(), clocksStopAtNanos) * clockRate);
    }

    @Override
    public long wallMillis() {
      long stoppedMillis = Math.max(0, world.nowNanos() - clocksStopAtNanos) / 1_000_000;
      return trueWallMillis(world) + wallErrorMillis - stoppedMillis;
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }

    @Override
    public void after(long delayNanos, Runnable task) {
      world.after((long) Math.ceil(delayNanos / clockRate), () -> run(task));
    }

    private void run(Runnable task) {
      if (dead) {
        return;
      }
      if (frozen) {
        frozenTasks.add(() -> run(task));
      } else {
        runner.execute(task);
      }
    }
  }
}
