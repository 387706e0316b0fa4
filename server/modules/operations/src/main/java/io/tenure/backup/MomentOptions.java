package io.tenure.backup;

import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.archive.Times;
import io.tenure.backup.storage.BackupStorage;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine.Option;

/** Which moment of an archive a command is to read. */
public final class MomentOptions {
  private static final String LATEST = "latest";
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(200);

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description =
          "PLACE is an archive, and this moment of it is wanted: an ISO 8601 time like"
              + " 2027-01-10T08:30:00Z, or 'latest'.")
  private String at;

  @Option(
      names = "--of-cluster",
      paramLabel = "ID",
      description = "Whose history is meant, if several clusters have had this place.")
  private String cluster;

  public boolean isGiven() {
    return at != null;
  }

  public Archive archiveIn(BackupStorage place, Optional<String> live)
      throws BackupException, IOException {
    return Archive.in(place, Optional.ofNullable(cluster), live);
  }

  /** The latest, unless one is named. */
  public Moment momentIn(Archive archive)
      throws BackupException, IOException, InterruptedException {
    if (at != null && !at.equals(LATEST)) {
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
