package io.tenure.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.tenure.host.hold.Holds;
import io.tenure.net.Sockets;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * A shell that sleeps beside a host, and sends its {@link Will} to the other hosts when its JVM
 * crashes or vanishes. Such a JVM can say nothing itself.
 *
 * <p>Its folder is in shared memory. A write to a mapped file on a disk can wait for that disk, and
 * would stop the whole JVM at its next safepoint.
 */
final class Witness {
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final String PREFIX = "tenure-witness-";
  private static final String WILL = "will";
  private static final String HEIRS = "heirs";

  /** The OnError command in jvm.options finds the pipe by this name. */
  private static final String LIFELINE = "tenure-lifeline";

  final ByteBuffer memory;

  private final Path folder;

  /** The kernel closes it when this process ends, and that wakes the shell. */
  private final FileChannel lifeline;

  private List<String> addresses = List.of();

  Witness(Path sharedMemory, long process) throws IOException {
    folder = folderOf(sharedMemory, process);
    Files.createDirectory(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    // Written out, since a mapped page for which there is no room would fail a turn.
    Path will = Files.write(folder.resolve(WILL), new byte[Will.BYTES]);
    try (FileChannel channel = FileChannel.open(will, READ, WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, Will.BYTES);
    }
    Path pipe = folder.resolve(LIFELINE);
    run(new ProcessBuilder("mkfifo", pipe.toString()));
    lifeline = FileChannel.open(pipe, READ, WRITE);
    try (InputStream script = Witness.class.getResourceAsStream("witness.bash")) {
      // It is detached, so that whoever ends a node's children does not end it too.
      String detached = "(" + new String(script.readAllBytes(), UTF_8) + ") <&0 &";
      String pid = Long.toString(ProcessHandle.current().pid());
      var shell =
          new ProcessBuilder("bash", "-c", "eval \"$SCRIPT\"", "witness", folder.toString(), pid);
      shell.environment().put("SCRIPT", detached);
      run(shell.redirectInput(pipe.toFile()));
    }
    Files.delete(pipe);
    removeStale(sharedMemory);
  }

  private static Path folderOf(Path sharedMemory, long process) {
    return sharedMemory.resolve(PREFIX + Long.toHexString(process));
  }

  private static void run(ProcessBuilder program) throws IOException {
    program.directory(new File("/")).redirectOutput(Redirect.DISCARD).redirectErrorStream(true);
    if (program.start().onExit().join().exitValue() != 0) {
      throw new IOException(program.command().getFirst() + " has failed");
    }
  }

  /** Each address is a HOST:PORT. */
  void sendTo(List<String> heirs) throws IOException {
    if (!heirs.equals(addresses)) {
      var lines = new StringBuilder();
      for (var address : heirs.stream().map(Sockets::parse).toList()) {
        String host = address.getHostString().replaceAll("[\\[\\]]", "");
        lines.append(host).append(' ').append(address.getPort()).append('\n');
      }
      CheckedFiles.replace(folder.resolve(HEIRS), lines.toString().getBytes(UTF_8));
      addresses = heirs;
    }
  }

  /** The shell ends, and sends nothing. */
  void dismiss() throws IOException {
    remove(folder);
    lifeline.close();
  }

  /** Takes the will of an earlier process. It is empty if there is none, or only a stale one. */
  static byte[] takeWillOf(Path sharedMemory, long process) {
    Path earlier = folderOf(sharedMemory, process);
    byte[] will = willIn(earlier);
    remove(earlier);
    return isStale(Will.aliveMillis(will)) ? new byte[0] : will;
  }

  /** Anybody may make files in shared memory, so one of another size is not even opened. */
  private static byte[] willIn(Path folder) {
    try {
      Path will = folder.resolve(WILL);
      return Files.size(will) == Will.BYTES ? Files.readAllBytes(will) : new byte[0];
    } catch (IOException _) {
      return new byte[0];
    }
  }

  /** They are of nodes that were killed long ago, and never started again. */
  private static void removeStale(Path sharedMemory) throws IOException {
    try (DirectoryStream<Path> folders = Files.newDirectoryStream(sharedMemory, PREFIX + "*")) {
      for (Path each : folders) {
        if (isStale(each.toFile().lastModified()) && isStale(Will.aliveMillis(willIn(each)))) {
          remove(each);
        }
      }
    }
  }

  private static boolean isStale(long wallMillis) {
    return System.currentTimeMillis() - wallMillis > Holds.MEMORY_OF_UNKNOWN_DEATHS.toMillis();
  }

  private static void remove(Path folder) {
    if (Files.isDirectory(folder, LinkOption.NOFOLLOW_LINKS)) {
      for (String name : List.of(HEIRS, WILL, LIFELINE, "")) {
        var _ = folder.resolve(name).toFile().delete();
      }
    }
  }
}
