package io.tenure.torture;

import io.tenure.torture.check.Checker;
import io.tenure.torture.check.Timeline;
import io.tenure.torture.check.Verdict;
import io.tenure.torture.history.History;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The folder of one run: its history, and what the checks make of it. */
record Evidence(Path folder) {
  Path history() {
    return folder.resolve("history.jsonl");
  }

  /** Checks the history, and writes the verdict and the timelines beside it. */
  Verdict judge() throws IOException {
    if (!Files.exists(history())) {
      throw new IOException("there is no " + history());
    }
    History history = History.read(history());
    Verdict verdict = Checker.check(history);
    Files.writeString(folder.resolve("verdict.txt"), verdict.table() + verdict.examples());
    Files.write(folder.resolve("timeline.txt"), Timeline.overview(history));
    for (var suspect : Timeline.suspects(history, verdict).entrySet()) {
      String name = suspect.getKey().toString().replace('/', '-');
      Files.write(folder.resolve("timeline-" + name + ".txt"), suspect.getValue());
    }
    return verdict;
  }
}
