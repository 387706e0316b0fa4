package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.archive.Times;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.wire.Restore;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import picocli.CommandLine.Option;

/** Which moment of an archive a command is to read. */
public final class MomentOptions {
  private static final String LATEST = "latest";
  private static final String BACKUP = "backup";
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(200);

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "PLACE is an archive, and this moment of it is wanted: an ISO 8601 time like"
              + " 2027-01-10T08:30:00Z, or 'latest'. In a place that has a backup too, 'backup' means that.")
  private String at;

  @Option(
      names = "--of-cluster",
      paramLabel = "ID",
      description = "Whose history is meant, if several clusters have had this place.")
  private String cluster;

  public boolean isGiven() {
    return at != null && !at.equals(BACKUP);
  }

  boolean isLatest() {
    return LATEST.equals(at);
  }

  /** Whether a command is to read the place's archive, and not a backup there. */
  public boolean meansArchiveIn(BackupStorage place) throws BackupException, IOException {
    if (at != null) {
      return isGiven();
    } else if (!BackupReader.isIn(place)) {
      requireArchiveIn(place);
      return true;
    } else if (showsArchive(place)) {
      throw new BackupException(
          "this place holds both an archive and a backup. Give --at TIME, --at latest or --at backup,"
              + " or move %s and the folder %s to a place of their own"
                  .formatted(Manifest.FILE, new BackupReader(place).manifest().id()));
    }
    return false;
  }

  private static void requireArchiveIn(BackupStorage place) throws BackupException {
    try {
      if (Archive.clustersIn(place).isEmpty()) {
        throw new BackupException(BackupReader.ABSENT + ". There is no archive either");
      }
    } catch (IOException e) {
      throw new BackupException(
          "%s. An archive cannot be looked for: %s".formatted(BackupReader.ABSENT, e));
    }
  }

  /** Whoever reads a backup need not be allowed to list its place. */
  private static boolean showsArchive(BackupStorage place) {
    try {
      return !Archive.clustersIn(place).isEmpty();
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether the options alone say which moment of which history is meant. */
  boolean isExactIn(BackupStorage place) throws IOException {
    return !isLatest() && (cluster != null || Archive.clustersIn(place).size() <= 1);
  }

  /**
   * For a cluster whose restore may have begun. Since then a later moment may have become the
   * latest, and that cluster may have begun its own history in the place.
   */
  Moment momentFor(Restore begun, BackupStorage place)
      throws BackupException, IOException, InterruptedException {
    Optional<String> source = Optional.of(begun.getSourceCluster());
    Archive archive = archiveIn(place, source);
    OptionalLong first = Manifest.momentIn(begun.getBackup(), archive.cluster());
    return isLatest() && begun.getWasLatest() && first.isPresent()
        ? new Moment(archive, first.getAsLong())
        : momentIn(archive);
  }

  public Archive archiveIn(BackupStorage place, Optional<String> live)
      throws BackupException, IOException {
    return Archive.in(place, Optional.ofNullable(cluster), live);
  }

  /** The latest, unless one is named. */
  public Moment momentIn(Archive archive)
      throws BackupException, IOException, InterruptedException {
    if (isGiven() && !isLatest()) {
      return new Moment(archive, Times.parse(at));
    }
    long end = archive.end();
    long now = Times.now();
    // A write that has just been acknowledged should be there, if the cluster is running.
    long deadlineNanos = System.nanoTime() + LONGEST_WAIT.toNanos();
    while (end < now
        && now - end < LONGEST_WAIT.toNanos()
        && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL);
      end = archive.end();
    }
    return new Moment(archive, end);
  }
}
