package io.tenure.backup.open;

import io.tenure.backup.BackupException;
import io.tenure.backup.BackupReader;
import io.tenure.backup.MomentOptions;
import io.tenure.backup.Scratch;
import io.tenure.backup.Selection;
import io.tenure.backup.StateTable;
import io.tenure.backup.StorageOptions;
import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.backup.storage.FolderStorage;
import io.tenure.wire.RegistryCalls;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The command line of {@code ./tenure export}. */
@Command(
    name = "export",
    sortOptions = false,
    description = {
      "Writes the objects of an archive or a backup as lines of JSON, and their databases as SQLite files.",
      "It needs no cluster. From an archive, it gives the cursor at which ./tenure changes goes on."
    },
    footer = "Exits with 1 unless the export is complete.")
public final class ExportCommand implements Callable<Integer> {
  static final String OBJECTS = "objects.jsonl";

  /** It is written last. */
  static final String SUMMARY = "export.json";

  @Mixin private StorageOptions storageOptions;

  @Parameters(
      index = "1",
      paramLabel = "FOLDER",
      description = "Where the export goes. It must be empty or new.")
  private Path folder;

  @Mixin private MomentOptions when;

  @Option(names = "--type", paramLabel = "TYPE", description = "Only the objects of this type.")
  private String type;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    try (BackupStorage place = storageOptions.open();
        var scratch = new Scratch(this::createFolder)) {
      if (!new FolderStorage(folder).list("", "", 1).isEmpty()) {
        throw new BackupException(folder + " is not empty; name a new folder");
      } else if (type != null && !Selection.isType(type)) {
        throw new BackupException("--type takes the name of a type");
      }
      Selection wanted = Selection.ofType(Optional.ofNullable(type)).withRegistry();
      if (!when.meansArchiveIn(place)) {
        write(StateTable.of(new BackupReader(place), wanted, scratch), Optional.empty());
      } else {
        Archive archive = when.archiveIn(place, Optional.empty());
        Moment moment = when.momentIn(archive);
        archive.noteOnPlacesNotGiven().ifPresent(System.out::println);
        write(
            StateTable.of(moment, wanted, scratch),
            Optional.of(new Cursor(archive.cluster(), moment.time())));
      }
      return 0;
    } catch (BackupException e) {
      System.err.println("tenure export: " + e.getMessage());
    } catch (IOException e) {
      System.err.println("tenure export: " + e);
    }
    return 1;
  }

  /** The operator has chosen it for the objects, so their temporary files may lie there too. */
  private Path createFolder() throws IOException {
    boolean hasOwners = folder.getFileSystem().supportedFileAttributeViews().contains("posix");
    if (hasOwners && Files.notExists(folder)) {
      Files.setPosixFilePermissions(
          Files.createDirectories(folder), PosixFilePermissions.fromString("rwx------"));
    }
    return Files.createDirectories(folder);
  }

  private void requireAnyObjectIn(StateTable states)
      throws BackupException, IOException, InterruptedException {
    var isAny = new AtomicBoolean();
    states.forEachObject(
        some -> isAny.compareAndSet(false, !some.equals(List.of(RegistryCalls.OBJECT))));
    if (!isAny.get()) {
      throw new BackupException(
          "this place has no object of the type '%s', and no code for it".formatted(type));
    }
  }

  private void write(StateTable states, Optional<Cursor> cursor)
      throws BackupException, IOException, InterruptedException {
    var types = new RecordedTypes(states);
    if (type != null && !types.has(type)) {
      requireAnyObjectIn(states);
    }
    long objects;
    try (var lines = new ObjectLines(createFolder(), types, states.manifest().cluster())) {
      states.forEachObject(
          some -> {
            for (String object : some) {
              if (!object.equals(RegistryCalls.OBJECT)) {
                lines.add(object, states.object(object));
              }
            }
          });
      objects = lines.count();
    }
    String takenAt = states.manifest().takenAt();
    ObjectNode summary =
        JsonMapper.shared()
            .createObjectNode()
            .put("cluster", states.manifest().cluster())
            .put("time", takenAt)
            .put("objects", objects);
    cursor.ifPresent(it -> summary.put("cursor", it.toString()));
    Files.writeString(folder.resolve(SUMMARY), summary + "\n");
    System.out.printf("Exported %d objects as of %s.%n", objects, takenAt);
    cursor.ifPresent(it -> System.out.println("The feed goes on with --after " + it));
  }
}
