package io.tenure.telemetry;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.function.Consumer;

/** Passes on what is written to it a line at a time. A very long line comes in several pieces. */
final class LineSplitter extends OutputStream {
  private static final int LONGEST_LINE_BYTES = 16 << 10;

  private final Consumer<String> lines;
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  LineSplitter(Consumer<String> lines) {
    this.lines = lines;
  }

  @Override
  public synchronized void write(int next) {
    if (next != '\n') {
      line.write(next);
    }
    if (next == '\n' || line.size() >= LONGEST_LINE_BYTES) {
      String text = line.toString(UTF_8);
      line.reset();
      lines.accept(text);
    }
  }

  /** Passes on a line that has been begun. */
  synchronized void endLine() {
    if (line.size() > 0) {
      write('\n');
    }
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) {
    for (int i = offset; i < offset + length; i++) {
      write(bytes[i]);
    }
  }
}
