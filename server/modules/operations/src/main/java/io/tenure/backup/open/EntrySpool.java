package io.tenure.backup.open;

import io.tenure.backup.Scratch;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a line's entries until its other members are known, which may come last. All but a few wait
 * in temporary files.
 */
final class EntrySpool implements AutoCloseable {
  private static final int MOST_HELD_CHARS = 1 << 20;

  /** About what an entry takes beside its text. */
  private static final int CHARS_PER_ENTRY = 256;

  @FunctionalInterface
  interface Taker {
    void take(Members entry) throws IOException;
  }

  private final Scratch scratch;
  private final List<Path> files = new ArrayList<>();
  private final List<Members> held = new ArrayList<>();
  private long heldChars;

  EntrySpool(Scratch scratch) {
    this.scratch = scratch;
  }

  void add(Members entry) throws IOException {
    if (heldChars > MOST_HELD_CHARS) {
      files.add(Files.write(scratch.newPath(), held.stream().map(Members::toString).toList()));
      held.clear();
      heldChars = 0;
    }
    held.add(entry);
    heldChars += CHARS_PER_ENTRY + entry.json().values().stream().mapToLong(String::length).sum();
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  void forEach(Taker taker) throws IOException {
    for (Path file : files) {
      for (String entry : Files.readAllLines(file)) {
        taker.take(Members.parse(entry));
      }
    }
    for (Members entry : held) {
      taker.take(entry);
    }
  }

  @Override
  public void close() throws IOException {
    for (Path file : files) {
      Files.delete(file);
    }
  }
}
