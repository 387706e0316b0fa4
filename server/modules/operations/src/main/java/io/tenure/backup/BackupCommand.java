package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command line of {@code ./tenure backup}. */
@Command(
    name = "backup",
    sortOptions = false,
    description = {
      "Copies every object of a running cluster to a folder or an S3-compatible store.",
      "The cluster goes on serving. The backup has every write that was acknowledged before this"
          + " command began."
    },
    footer = "Exits with 1 unless the backup is complete.")
public final class BackupCommand implements Callable<Integer> {
  private static final int MOST_ATTEMPTS = 5;

  @Mixin private StorageOptions storageOptions;
  @Mixin private ClusterOptions clusterOptions;

  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description =
          "Read at most so many MiB a second from the cluster. Default: ${DEFAULT-VALUE}.")
  private double mibPerSecond = 32;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  @Override
  public Integer call() throws InterruptedException {
    try (BackupStorage storage = storageOptions.open()) {
      if (!(mibPerSecond > 0)) {
        throw new BackupException("--rate must be positive");
      }
      if (storage.read(Manifest.FILE).isPresent()) {
        throw new BackupException(
            storageOptions.place + " already holds a backup; name a new place");
      }
      storageOptions.requireNoArchiveIn(storage);
      List<String> claims = storage.claims(Manifest.FILE);
      if (!claims.isEmpty()) {
        throw new BackupException(
            ("%s holds no complete backup, but another has claimed it. Name a new place, or delete"
                    + " %s there if that backup has failed")
                .formatted(storageOptions.place, String.join(" and ", claims)));
      }
      Manifest manifest = write(clusterOptions.connect(), storage);
      System.out.printf("Backed up to %s: %s.%n", storageOptions.place, manifest.summary());
      return 0;
    } catch (BackupException e) {
      System.err.println("tenure backup: " + e.getMessage());
    } catch (IOException e) {
      System.err.printf("tenure backup: cannot use %s: %s%n", storageOptions.place, e);
    }
    return 1;
  }

  private Manifest write(ClusterClient cluster, BackupStorage storage)
      throws BackupException, IOException, InterruptedException {
    var throttle = new Throttle(mibPerSecond * (1 << 20));
    for (int attempt = 1; ; attempt++) {
      try {
        return new BackupWriter(cluster, storage, throttle, System.out::println).write();
      } catch (BackupException e) {
        if (!e.isWorthRestarting() || attempt == MOST_ATTEMPTS) {
          throw e;
        }
        System.out.println("Starting again, because " + e.getMessage() + ".");
      }
    }
  }
}
