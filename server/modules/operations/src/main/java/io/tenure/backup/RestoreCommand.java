package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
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
      "With --object, it sets single objects of a live cluster back instead."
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

  // Repairs one object without a second cluster. Off because it discards that object's later
  // writes. Give it after a bug has damaged the object. See journal/repairing-one-object.md.
  @Option(
      names = "--object",
      paramLabel = "TYPE/NAME",
      description =
          "Replaces only this object's state, in a live cluster. It may be repeated. --url must be an edge's.")
  private Set<String> objects = new LinkedHashSet<>();

  // It has no default, because ringing an alarm again may charge twice, and dropping it may stop a
  // tick for good. Give it when the command asks. See journal/repairing-one-object.md.
  @Option(
      names = "--due-alarms",
      paramLabel = "ring|drop",
      description = "With --object: what becomes of its alarms whose time has passed since.")
  private ObjectRestorer.DueAlarms dueAlarms;

  // Takes an object from a history that this cluster has not been through. Off because a call or
  // message that is in that state would apply again. Give it once no client repeats such calls. See
  // journal/bugs/object-from-a-later-backup-applies-a-key-twice.md.
  @Option(
      names = "--forget-keys",
      description =
          "With --object: accepts a backup whose idempotency keys and messages this cluster does not know. Their repeats apply again.")
  private boolean forgetsKeys;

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
      var backup = new BackupReader(storage);
      if (onlyVerifies) {
        backup.verify();
        System.out.println("The backup is sound: " + backup.manifest.summary() + ".");
      } else if (!objects.isEmpty()) {
        restoreObjects(backup);
      } else if (releases) {
        new Restorer(backup, clusterOptions.connect(), System.out::println).release();
      } else {
        new Restorer(backup, clusterOptions.connectToRestore(), System.out::println)
            .restore(renaming, purpose());
      }
      return 0;
    } catch (BackupException e) {
      System.err.println("tenure restore: " + e.getMessage());
    } catch (IOException e) {
      System.err.printf("tenure restore: cannot read %s: %s%n", storageOptions.place, e);
    }
    return 1;
  }

  /** Stops at the first failure, which is often one that all the others would meet too. */
  private void restoreObjects(BackupReader backup)
      throws BackupException, IOException, InterruptedException {
    Queue<String> left = new ArrayDeque<>(objects);
    try {
      for (; !left.isEmpty(); left.remove()) {
        var target = clusterOptions.connectTo(left.element());
        new ObjectRestorer(backup, target, dueAlarms, System.out::println).restore(forgetsKeys);
      }
    } finally {
      if (!left.isEmpty() && objects.size() > 1) {
        System.err.println("tenure restore: still to be restored: " + String.join(", ", left));
      }
    }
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
        Stream.of(onlyVerifies, !objects.isEmpty(), releases, fillsCluster).filter(it -> it).count()
            <= 1,
        "--verify-only, --object and --release go neither together nor with --hold, --replace or --region.");
    require(!holds || !replaces, "Give either --hold or --replace.");
    require(!forgetsKeys || !objects.isEmpty(), "--forget-keys goes only with --object.");
    require(
        objects.stream().allMatch(it -> it.matches("(?s)[^/]+/.+")),
        "Name the object as TYPE/NAME.");
    require(dueAlarms == null || !objects.isEmpty(), "--due-alarms goes only with --object.");
  }

  private void require(boolean holdsTrue, String otherwise) {
    if (!holdsTrue) {
      throw new ParameterException(command.commandLine(), otherwise);
    }
  }
}
