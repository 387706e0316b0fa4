package io.tenure.schedules.jvm;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;

/**
 * A set of threads that are paused and killed together. A new thread belongs to the process of the
 * thread that made it. Killing runs no code: the threads are simply never scheduled again.
 */
public final class SimulatedProcess {
  private final String name;
  private final IntConsumer onExit;
  private final List<SimulatedThread> heldBack = new ArrayList<>();
  private final List<Thread> shutdownHooks = new ArrayList<>();
  private boolean isPaused;
  private boolean isAlive = true;

  /**
   * @param onExit is given the exit code if the process ends itself
   */
  public SimulatedProcess(String name, IntConsumer onExit) {
    this.name = name;
    this.onExit = onExit;
  }

  public String name() {
    return name;
  }

  public boolean isAlive() {
    return isAlive;
  }

  public Thread newThread(String threadName, Runnable task) {
    return new SimulatedThread(this, threadName, task).thread;
  }

  public void start(String threadName, Runnable task) {
    newThread(threadName, task).start();
  }

  /** Like SIGSTOP. */
  public void pause() {
    isPaused = true;
  }

  /** Like SIGCONT. */
  public void resume() {
    isPaused = false;
    heldBack.forEach(Scheduler::makeRunnable);
    heldBack.clear();
  }

  /** Like SIGKILL. */
  public void kill() {
    isAlive = false;
    heldBack.clear();
  }

  /** Like SIGTERM. */
  public void terminate() {
    start(
        "shutdown",
        () -> {
          List.copyOf(shutdownHooks).forEach(Runnable::run);
          exit(143);
        });
  }

  void addShutdownHook(Thread hook) {
    shutdownHooks.add(hook);
  }

  boolean removeShutdownHook(Thread hook) {
    return shutdownHooks.remove(hook);
  }

  /** Only one of its own threads may call this, which then never returns. */
  void exit(int code) {
    kill();
    onExit.accept(code);
    while (true) {
      LockSupport.park();
    }
  }

  /** Whether the thread may run now. That of a paused process is kept until it may. */
  boolean admits(SimulatedThread thread) {
    if (isAlive && isPaused) {
      heldBack.add(thread);
    }
    return isAlive && !isPaused;
  }
}
