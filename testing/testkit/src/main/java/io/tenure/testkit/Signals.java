package io.tenure.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Sends the signals that Java has no method for, and waits out those that it has. */
public final class Signals {
  private Signals() {}

  /** The signal is named as {@code kill} takes it: STOP, CONT, INT. */
  public static void send(String signal, ProcessHandle process) {
    String command = "kill -" + signal + " " + process.pid();
    int status = Unchecked.get(() -> new ProcessBuilder("sh", "-c", command).start().waitFor());
    if (status != 0) {
      throw new IllegalStateException(command + " failed");
    }
  }

  /** Kills them all at once, and returns when their ports and locks are free. */
  public static void kill(List<ProcessHandle> processes) {
    processes.forEach(ProcessHandle::destroyForcibly);
    Patience.await("the death of " + processes)
        .until(() -> processes.stream().noneMatch(Signals::isRunning));
  }

  /** In a container, nobody may ever reap an orphan, and Java takes such a zombie for alive. */
  public static boolean isRunning(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      boolean zombie = status.contains("State:\tZ") && status.contains("Threads:\t1\n");
      return !zombie && process.isAlive();
    } catch (IOException goneOrNotLinux) {
      return process.isAlive();
    }
  }
}
