package io.tenure.backup.open;

import io.tenure.backup.ClusterOptions;
import io.tenure.backup.DueAlarms;
import io.tenure.backup.Scratch;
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
    try (var scratch = new Scratch();
        var lines =
            new LineReader(
                isFolder ? path.resolve(ExportCommand.OBJECTS) : path,
                firstLine,
                dueAlarms,
                regions,
                scratch)) {
      var importer =
          new Importer(
              clusterOptions.connectToEdges(), clusterOptions.patience(), System.out::println);
      long exported = isFolder ? objectsInExport() : 0;
      Optional<String> trouble = importer.load(lines);
      if (trouble.isEmpty() && lines.objects() < exported) {
        return fail(
            ("%s has only %d of the %d objects that %s counts. Copy it again, or give that file"
                    + " in place of the folder if you have removed lines")
                .formatted(
                    ExportCommand.OBJECTS, lines.objects(), exported, ExportCommand.SUMMARY));
      }
      return trouble.map(ImportCommand::fail).orElse(0);
    } catch (IOException e) {
      return fail("cannot read %s: %s".formatted(path, e));
    }
  }

  private long objectsInExport() throws IOException {
    byte[] summary = Files.readAllBytes(path.resolve(ExportCommand.SUMMARY));
    try {
      return JsonMapper.shared().readTree(summary).required("objects").asLong();
    } catch (JacksonException e) {
      throw new IOException(ExportCommand.SUMMARY + " does not count the objects", e);
    }
  }

  private static int fail(String why) {
    System.err.println("tenure import: " + why.replaceAll("\\p{Cc}", "?"));
    return 1;
  }
}
