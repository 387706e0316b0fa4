package io.tenure.torture.history;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;

/** Keeps the run's clock, and writes entries to a file of JSON lines as they come. */
public final class Recorder implements AutoCloseable {
  private final long originNanos = System.nanoTime();
  private final BufferedWriter file;
  private final Consumer<String> progress;
  private boolean closed;

  public Recorder(Path path, long seed, Duration keyWindow, Consumer<String> progress)
      throws IOException {
    String wallClock = Instant.now().toString();
    this.file = Files.newBufferedWriter(path);
    this.progress = progress;
    add(new Entry.Start(0, wallClock, seed, keyWindow.toNanos() / 1000));
  }

  public long nowMicros() {
    return (System.nanoTime() - originNanos) / 1000;
  }

  public void add(Entry entry) {
    write(Json.MAPPER.writeValueAsString(entry));
  }

  public void note(String text) {
    announce(new Entry.Note(nowMicros(), text));
  }

  /** Records whether a claim held, and returns that. */
  public boolean observe(Promise promise, boolean held, String claim) {
    var observation = new Entry.Observation(nowMicros(), promise, held, claim);
    if (held) {
      add(observation);
    } else {
      announce(observation);
    }
    return held;
  }

  private void announce(Entry entry) {
    add(entry);
    progress.accept(entry.line());
  }

  private synchronized void write(String line) {
    if (closed) {
      return;
    }
    try {
      file.write(line);
      file.newLine();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    file.close();
  }
}
