package io.tenure.runtime.scheduling;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What Linux says that a thread, or the main thread of a process, is doing. */
enum KernelState {
  /** It runs, or waits for a core or for the disk. */
  BUSY,
  SLEEPING,
  /** A signal or a debugger has stopped it. */
  PAUSED;

  /** Where nothing can be found out, it counts as busy. */
  static KernelState of(long id) {
    try {
      String line = Files.readString(Path.of("/proc/" + id + "/task/" + id + "/stat"), ISO_8859_1);
      String fields = line.substring(line.lastIndexOf(')') + 1);
      if (fields.startsWith(" S")) {
        return SLEEPING;
      }
      return fields.startsWith(" T") || fields.startsWith(" t") ? PAUSED : BUSY;
    } catch (IOException _) {
      return BUSY;
    }
  }
}
