package io.tenure.backup.open;

import io.tenure.admin.RestoreClient;
import io.tenure.backup.BackupException;
import io.tenure.backup.ClusterOptions;
import io.tenure.backup.DueAlarms;
import io.tenure.backup.Scratch;
import io.tenure.backup.ScratchOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The command line of {@code ./tenure import}. */
@Command(
    name = "import",
    sortOptions = false,
    description = {
      "Creates the objects of an export in a live cluster. It runs none of their code.",
      "It changes no object that exists, so after any failure it can be run again."
    },
    footer =
        "Exits with 1 unless every object of the file is there, with the state that the file gives.")
public final class ImportCommand implements Callable<Integer> {
  private record Summary(String cluster, long objects) {}

  @Parameters(paramLabel = "PATH", description = "An export's folder, or a file of such lines.")
  private Path path;

  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--from-line",
      paramLabel = "N",
      description = "Passes over the lines before this one.")
  private long firstLine = 1;

  @Option(
      names = "--due-alarms",
      paramLabel = "ring|drop",
      description = "What becomes of alarms whose time has passed.")
  private DueAlarms dueAlarms;

  @Option(
      names = "--region",
      paramLabel = "OLD=NEW",
      split = ",",
      description = "Objects whose home is OLD get NEW.")
  private Map<String, String> regions = new LinkedHashMap<>();

  // Takes values that no declared field would read. Off because such a name is mostly a slip, and
  // its object then reads as empty. Give it for a Java field whose name is computed. See
  // journal/values-as-json.md.
  @Option(
      names = "--keep-unknown-fields",
      description = "Takes cells, maps and logs that the deployed code does not declare.")
  private boolean keepsUnknownFields;

  @Mixin private ScratchOptions scratchOptions;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    boolean isFolder = Files.isDirectory(path);
    if (firstLine < 1) {
      return fail("--from-line counts from 1");
    } else if (isFolder && Files.notExists(path.resolve(ExportCommand.SUMMARY))) {
      return fail(
          "%s holds no complete export: it has no %s".formatted(path, ExportCommand.SUMMARY));
    }
    try (var scratch = scratchOptions.open()) {
      return load(isFolder, scratch).map(ImportCommand::fail).orElse(0);
    } catch (BackupException e) {
      return fail(e.getMessage());
    } catch (IOException e) {
      return fail("cannot read %s: %s".formatted(path, e));
    }
  }

  /** Returns what has gone wrong, if anything has. */
  private Optional<String> load(boolean isFolder, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    Summary summary = isFolder ? summaryOfExport() : new Summary("", 0);
    RestoreClient cluster = clusterOptions.connectToEdges();
    var types = new TargetTypes(TargetTypes.runningIn(cluster), keepsUnknownFields);
    // A line may name its object last, when its entries are in files already.
    if (hasJurisdictions(cluster)) {
      scratch.confineAll();
    }
    var terms = new LineReader.Terms(types, dueAlarms, regions, summary.cluster());
    Path file = isFolder ? path.resolve(ExportCommand.OBJECTS) : path;
    try (var lines = new LineReader(file, firstLine, terms, scratch)) {
      Optional<String> trouble =
          new Importer(cluster, clusterOptions.patience(), scratch, System.out::println)
              .load(lines);
      if (!types.unknownFields().isEmpty()) {
        System.out.println(
            printable(
                "The deployed code does not declare, and so may not read: "
                    + types.unknownFields()));
      }
      if (trouble.isPresent() || lines.objects() >= summary.objects()) {
        return trouble;
      }
      return Optional.of(
          ("%s has only %d of the %d objects that %s counts. Copy it again, or give that file in"
                  + " place of the folder if you have removed lines")
              .formatted(
                  ExportCommand.OBJECTS,
                  lines.objects(),
                  summary.objects(),
                  ExportCommand.SUMMARY));
    }
  }

  private static boolean hasJurisdictions(RestoreClient cluster)
      throws BackupException, InterruptedException {
    try {
      return !cluster.status().jurisdictions().isEmpty();
    } catch (RestoreClient.Failed e) {
      throw new BackupException(e.getMessage());
    }
  }

  private Summary summaryOfExport() throws IOException {
    byte[] text = Files.readAllBytes(path.resolve(ExportCommand.SUMMARY));
    try {
      JsonNode summary = JsonMapper.shared().readTree(text);
      return new Summary(
          summary.path("cluster").asString(""), summary.required("objects").asLong());
    } catch (JacksonException e) {
      throw new IOException(ExportCommand.SUMMARY + " does not count the objects", e);
    }
  }

  private static String printable(String text) {
    return text.replaceAll("\\p{Cc}", "?");
  }

  private static int fail(String why) {
    System.err.println("tenure import: " + printable(why));
    return 1;
  }
}
