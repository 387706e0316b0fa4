package io.tenure.stalls;

import java.nio.file.Path;

/** What the kernel's status line says of a thread, or of a whole process. */
record TaskStat(State state, long minorFaults, long majorFaults) {
  enum State {
    /** On a core, or waiting for one. */
    RUNNING,
    /** Waiting inside the kernel, as for the disk or for memory. */
    UNINTERRUPTIBLE,
    SLEEPING,
    UNKNOWN
  }

  // Counted from the field after the name.
  private static final int MINOR_FAULTS_AT = 7;
  private static final int MAJOR_FAULTS_AT = 9;

  static final TaskStat UNKNOWN = new TaskStat(State.UNKNOWN, 0, 0);

  static TaskStat read(Path procFolder) {
    String text = ProcFiles.read(procFolder.resolve("stat"));
    // The name is in parentheses, and may itself contain spaces and parentheses.
    int nameEnd = text.lastIndexOf(") ");
    if (nameEnd < 0) {
      return UNKNOWN;
    }
    String[] fields = ProcFiles.words(text.substring(nameEnd + 2));
    State state =
        switch (fields[0]) {
          case "R" -> State.RUNNING;
          case "D" -> State.UNINTERRUPTIBLE;
          default -> State.SLEEPING;
        };
    return new TaskStat(
        state,
        ProcFiles.number(fields, MINOR_FAULTS_AT),
        ProcFiles.number(fields, MAJOR_FAULTS_AT));
  }
}
