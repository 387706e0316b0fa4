package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.ArchiveCheck;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.archive.Times;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.Restore;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The command line of {@code ./tenure restore}. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Checks a backup, fills a new cluster from it, and opens that cluster to clients.",
      "Start the cluster with --await-restore. It may have any size. If this command is cut short,"
          + " run it again.",
      "With --at, it takes any moment of an archive in place of a backup.",
      "With --object or --type, it sets objects of a live cluster back instead."
    },
    footer = "Exits with 1 if the backup is damaged, or the restore is not complete.")
public final class RestoreCommand implements Callable<Integer> {
  @Mixin private StorageOptions storageOptions;
  @Mixin private ClusterOptions clusterOptions;

  // Finds a damaged backup before it is needed: 9 s for 200,000 objects, where a whole restore took
  // 48 s. Off because it restores nothing. Give it after taking or copying a backup. See
  // journal/backups.md.
  @Option(names = "--verify-only", description = "Only checks the backup. It needs no cluster.")
  private boolean onlyVerifies;

  // Lets a backup fill a cluster with other regions. Off so that objects keep their homes. Give it
  // for each region that the new cluster lacks. Not measured, and no journal entry treats it.
  @Option(
      names = "--region",
      paramLabel = "OLD=NEW",
      split = ",",
      description = "Objects whose home was OLD get NEW. Several regions may go to one.")
  private Map<String, String> renaming = new LinkedHashMap<>();

  // Lets the backup's pending work run at once. Off because a copy beside the live cluster would
  // repeat its payments. Give it when that cluster is lost or stopped. See
  // journal/bugs/restored-copy-repeats-payments.md.
  @Option(
      names = "--replace",
      description =
          "The old cluster is gone, so the new one rings alarms and starts effects. Otherwise they are held until --release.")
  private boolean replaces;

  // Keeps a copy's objects as they are in the backup. Off because messages only finish what objects
  // have begun among themselves. Give it to look into a backup. See
  // journal/repairing-one-object.md.
  @Option(
      names = "--hold",
      description =
          "The new cluster is a copy. It rings no alarm, delivers no message and starts no effect.")
  private boolean holds;

  // Lets the alarms, messages and effects of a held cluster run. Off because they may reach outside
  // services. Give it when the copy is to replace the original. See
  // journal/repairing-one-object.md.
  @Option(names = "--release", description = "Ends the hold of a cluster that has this backup.")
  private boolean releases;

  @Mixin private ScratchOptions scratchOptions;

  @Mixin private MomentOptions when;
  @Mixin private ObjectsCommand objects;

  @Spec private CommandSpec command;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    checkOptions();
    try (BackupStorage storage = storageOptions.open()) {
      if (when.meansArchiveIn(storage)) {
        useArchive(storage);
      } else {
        useBackup(new BackupReader(storage));
      }
      return 0;
    } catch (BackupException e) {
      System.err.println("tenure restore: " + e.getMessage());
    } catch (IOException e) {
      System.err.printf("tenure restore: cannot read %s: %s%n", storageOptions.place, e);
    }
    return 1;
  }

  private void useBackup(BackupReader backup)
      throws BackupException, IOException, InterruptedException {
    if (onlyVerifies) {
      backup.verify();
      System.out.println("The backup is sound: " + backup.manifest.summary() + ".");
    } else if (objects.isGiven()) {
      try (Scratch scratch = scratchOptions.open()) {
        objects.restoreFrom(backup, clusterOptions, scratch);
      }
    } else if (releases) {
      new Restorer(backup, clusterOptions.connect(), System.out::println).release();
    } else {
      var hosts = ServingHosts.of(clusterOptions.connectToEdges(), clusterOptions.patience());
      new Restorer(backup, clusterOptions.connectToRestore(), System.out::println)
          .restore(renaming, purpose(), when.isLatest(), hosts);
    }
  }

  private void useArchive(BackupStorage place)
      throws BackupException, IOException, InterruptedException {
    if (releases) {
      List<String> clusters = Archive.clustersIn(place);
      new Restorer(/* backup= */ null, clusterOptions.connect(), System.out::println)
          .release(id -> clusters.stream().anyMatch(it -> Manifest.momentIn(id, it).isPresent()));
    } else if (onlyVerifies && !when.isGiven()) {
      List<String> spans = ArchiveCheck.of(when.archiveIn(place, Optional.empty()));
      System.out.println("The archive is sound.");
      spans.forEach(System.out::println);
    } else if (!when.isGiven()) {
      throw new BackupException("this place holds an archive. Give --at TIME, or --at latest");
    } else if (objects.isGiven()) {
      try (Scratch scratch = scratchOptions.open()) {
        objects.restoreFrom(place, when, clusterOptions, scratch);
      }
    } else {
      Moment moment = when.momentFor(begunFrom(place), place);
      System.out.printf("Rebuilding the cluster as of %s.%n", Times.instant(moment.time()));
      try (Scratch scratch = scratchOptions.open()) {
        useBackup(moment.extract(Selection.EVERYTHING, scratch));
      }
    }
  }

  /** What an earlier run has begun. The cluster is asked only if that matters for the moment. */
  private Restore begunFrom(BackupStorage place)
      throws BackupException, IOException, InterruptedException {
    if (onlyVerifies || Archive.clustersIn(place).isEmpty() || when.isExactIn(place)) {
      return Restore.getDefaultInstance();
    }
    ClusterClient cluster = clusterOptions.connectToRestore();
    cluster.awaitStart(System.out::println);
    return cluster.currentLayout().map().getRestore();
  }

  private Restorer.Purpose purpose() {
    if (replaces) {
      return Restorer.Purpose.REPLACEMENT;
    }
    return holds ? Restorer.Purpose.COPY : Restorer.Purpose.UNSTATED;
  }

  private void checkOptions() {
    boolean fillsCluster = holds || replaces || (!renaming.isEmpty() && !onlyVerifies);
    require(
        Stream.of(onlyVerifies, objects.isGiven(), releases, fillsCluster).filter(it -> it).count()
            <= 1,
        "--verify-only, --object and --release go neither together nor with --hold, --replace or --region.");
    require(!holds || !replaces, "Give either --hold or --replace.");
    objects.mistake(when.isGiven()).ifPresent(mistake -> require(false, mistake));
  }

  private void require(boolean holdsTrue, String otherwise) {
    if (!holdsTrue) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }
}
