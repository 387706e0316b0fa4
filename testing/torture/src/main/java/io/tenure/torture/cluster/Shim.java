package io.tenure.torture.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;

/** Steers {@code shim.c} inside one node. Settings outlast the node's restarts, as faults do. */
public final class Shim {
  public static final int NO_ERROR = 0;
  public static final int EIO = 5;
  public static final int ENOSPC = 28;

  /** The members of {@code struct controls}, in their order. */
  private enum Control {
    CLOCK_OFFSET_SECONDS(0),
    SYNC_DELAY_MILLIS(8),
    WRITE_ERRNO(16);

    private final int offset;

    Control(int offset) {
      this.offset = offset;
    }
  }

  private final Path library;
  private final Path controls;

  Shim(Path library, Path controls) throws IOException {
    this.library = library;
    this.controls = Files.write(controls, new byte[Control.values().length * Long.BYTES]);
  }

  /** Compiles the library into this folder. */
  static Path compile(Path folder) throws IOException {
    Path source = folder.resolve("shim.c");
    Path library = folder.resolve("shim.so");
    try (InputStream text = Shim.class.getResourceAsStream("shim.c")) {
      Files.copy(text, source);
    }
    String script = "cc -shared -fPIC -O2 -o \"$0\" \"$1\" -ldl";
    Process compiler =
        new ProcessBuilder("sh", "-c", script, library.toString(), source.toString())
            .redirectError(Redirect.INHERIT)
            .start();
    if (compiler.onExit().join().exitValue() != 0) {
      throw new IOException("clock and disk faults need Linux and a C compiler named cc");
    }
    return library;
  }

  /** What to put in front of a command whose disk is this folder. */
  List<String> launcher(Path data) {
    return List.of(
        "env", "LD_PRELOAD=" + library, "TORTURE_CONTROLS=" + controls, "TORTURE_DATA=" + data);
  }

  public void setClockOffset(Duration offset) {
    set(Control.CLOCK_OFFSET_SECONDS, offset.toSeconds());
  }

  /** Shortening the delay also frees the syncs that are waiting. */
  public void delaySyncs(Duration delay) {
    set(Control.SYNC_DELAY_MILLIS, delay.toMillis());
  }

  public void failWrites(int errno) {
    set(Control.WRITE_ERRNO, errno);
  }

  private void set(Control control, long value) {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    try (var file = FileChannel.open(controls, StandardOpenOption.WRITE)) {
      file.write(bytes.putLong(0, value), control.offset);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
