package io.tenure.backup.open;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.admin.RestoreClient;
import io.tenure.backup.ClusterOptions;
import io.tenure.backup.archive.Times;
import io.tenure.backup.storage.FolderStorage;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.NoSuchElementException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure changes}. */
@Command(
    name = "changes",
    sortOptions = false,
    description = {
      "Follows a cluster's changes, and prints each as a line of JSON.",
      "A line with a cursor says where to go on. The node at --url must have --archive."
    },
    footer = "Exits with 1 if changes are missing from the archive, or no node answers.")
public final class ChangesCommand implements Callable<Integer> {
  private static final Path OUTPUT = Path.of("/dev/stdout");

  @Mixin private ClusterOptions clusterOptions;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only the changes of this type.")
  private String type;

  @Option(
      names = "--jurisdiction",
      paramLabel = "NAME",
      description = "The changes within this jurisdiction. Default: those outside all.")
  private String jurisdiction;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description =
          "A cursor, an ISO 8601 time, or 'start' for the oldest change that is kept. Default: the archive's latest moment.")
  private String after = "";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Saves the cursor here once its lines are written. If the file has one, that counts instead of --after. A pipe's reader must keep its own.")
  private Path cursorFile;

  @Option(names = "--once", description = "Ends after the changes from before this command began.")
  private boolean isOnce;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    try {
      follow(new FileOutputStream(FileDescriptor.out));
      return 0;
    } catch (RestoreClient.Failed e) {
      System.err.println("tenure changes: " + e.getMessage());
    } catch (IOException e) {
      System.err.println("tenure changes: " + e);
    }
    return 1;
  }

  private void follow(FileOutputStream out)
      throws RestoreClient.Failed, IOException, InterruptedException {
    long end = isOnce ? Times.now() : Long.MAX_VALUE;
    RestoreClient nodes = clusterOptions.connectToEdges();
    String saved = savedCursor();
    String position = saved.isEmpty() ? after : saved;
    endCutLine(out);
    while (true) {
      String path =
          "changes?"
              + parameter("type", type)
              + parameter("jurisdiction", jurisdiction)
              + "after="
              + URLEncoder.encode(position, UTF_8);
      String page;
      try {
        page = nodes.send("GET", path, new byte[0]);
      } catch (RestoreClient.Failed e) {
        if (!saved.isEmpty() && position.equals(saved)) {
          System.err.printf("tenure changes: 'after' is what %s holds.%n", cursorFile);
        }
        throw e;
      }
      Cursor cursor = cursorAtEndOf(page);
      out.write(page.getBytes(UTF_8));
      position = cursor.toString();
      if (cursorFile != null) {
        syncIfFile(out);
        Path file = cursorFile.toAbsolutePath();
        new FolderStorage(file.getParent())
            .write(file.getFileName().toString(), (position + "\n").getBytes(UTF_8));
      }
      if (cursor.time() >= end) {
        return;
      }
    }
  }

  private String savedCursor() throws IOException {
    if (cursorFile == null || Files.notExists(cursorFile)) {
      return "";
    }
    return new String(Files.readAllBytes(cursorFile), UTF_8).replaceFirst("^\uFEFF", "").strip();
  }

  /** An earlier run may have stopped within a line, which must not swallow this run's first. */
  private static void endCutLine(FileOutputStream out) throws IOException {
    if (Files.isRegularFile(OUTPUT) && Files.size(OUTPUT) > 0 && !isKnownToEndWithLine()) {
      out.write('\n');
    }
  }

  private static boolean isKnownToEndWithLine() {
    try (var file = new RandomAccessFile(OUTPUT.toFile(), "r")) {
      file.seek(file.length() - 1);
      return file.read() == '\n';
    } catch (IOException _) {
      // The file may be open only for writing.
      return false;
    }
  }

  private static void syncIfFile(FileOutputStream out) throws IOException {
    if (Files.isRegularFile(OUTPUT)) {
      out.getFD().sync();
    }
  }

  private static String parameter(String name, String value) {
    return value == null ? "" : name + "=" + URLEncoder.encode(value, UTF_8) + "&";
  }

  private static Cursor cursorAtEndOf(String page) throws IOException {
    try {
      String line = page.substring(page.lastIndexOf('\n', page.length() - 2) + 1);
      return Cursor.parse(JsonMapper.shared().readTree(line).required("cursor").asString())
          .orElseThrow();
    } catch (JacksonException | NoSuchElementException e) {
      throw new IOException("what answers at --url is no node", e);
    }
  }
}
