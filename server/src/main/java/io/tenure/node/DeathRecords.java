package io.tenure.node;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.hold.DeathNews;
import io.tenure.host.hold.Holds;
import io.tenure.net.ReporterLink;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.NodeAddresses;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ReporterOrders;
import io.tenure.wire.SavedDeaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What outlives a host's process: its {@link Will}, and a file of the deaths that it has heard of.
 * Any thread may use it.
 */
final class DeathRecords {
  private static final Logger log = LoggerFactory.getLogger(DeathRecords.class);

  final Holds holds = new Holds();

  final Will will;

  private final long process = new SecureRandom().nextLong();
  private final NodeInfo self;
  private final Path file;

  /** Both are null if no file could be made for the will. */
  private WillFiles wills;

  private ReporterKeeper reporter;

  /** The folder of certificates is null without TLS. */
  DeathRecords(NodeInfo self, Path file, Path tlsFolder) {
    this.self = self;
    this.file = file;
    SavedDeaths saved = load();
    long downMillis =
        Math.clamp(System.currentTimeMillis() - saved.getWallMillis(), 0, Integer.MAX_VALUE);
    holds.learn(saved.getKnown(), System.nanoTime() - Duration.ofMillis(downMillis).toNanos());
    will = drawUpWill(tlsFolder);
    will.noteAlive(System.currentTimeMillis());
    if (wills != null) {
      // In a container the crash reporter ends with the JVM, and only the next process finds the
      // will.
      wills.take(saved.getProcess()).ifPresent(it -> learn(it.death(), saved.getProcess()));
    }
    save();
  }

  private SavedDeaths load() {
    try {
      return SavedDeaths.parseFrom(CheckedFiles.read(file).orElse(ByteString.EMPTY));
    } catch (IOException e) {
      log.warn("Ignoring {}: {}", file, e.toString());
      return SavedDeaths.getDefaultInstance();
    }
  }

  private Will drawUpWill(Path tlsFolder) {
    try {
      var files = new WillFiles(process);
      Will shared = WillFiles.map(files.own);
      wills = files;
      reporter =
          new ReporterKeeper(
              ReporterOrders.newBuilder()
                  .setProcess(process)
                  .setNode(self.getId())
                  .setStartedMillis(System.currentTimeMillis())
                  .setWillFile(files.own.toString())
                  .addAllCrashReports(CrashReport.placesOfThisJvm())
                  .setTlsFolder(Objects.toString(tlsFolder, ""))
                  .build());
      return shared;
    } catch (IOException e) {
      log.info("If this host fails, nobody will learn which code it ran: {}", e.toString());
      return new Will(ByteBuffer.allocateDirect(Will.BYTES));
    }
  }

  /** Tells the crash reporter of the other hosts. */
  void follow(Layout layout) {
    if (reporter != null) {
      List<String> hosts =
          DeathNews.firstToHear(layout, self.getId()).stream()
              .map(host -> layout.node(host.node()).orElseThrow().getAddress())
              .filter(NodeAddresses::isWellFormed)
              .toList();
      reporter.amend(it -> ReporterLink.address(it, self, layout.map().getCluster(), hosts));
    }
  }

  private void learn(Death.Builder death, long deadProcess) {
    if (death.getSuspectsCount() > 0) {
      death.setProcess(deadProcess).setNode(self.getId());
      holds.learn(Deaths.newBuilder().addDeaths(death).build(), System.nanoTime());
    }
  }

  void noteOrderlyStop() {
    will.revoke();
    if (wills != null) {
      var _ = wills.own.toFile().delete();
    }
  }

  /** Otherwise a restart would bring the doubts back. */
  void saveNewAcquittals() {
    if (holds.takeNewAcquittals()) {
      save();
    }
  }

  /** It waits for the disk. */
  synchronized void save() {
    SavedDeaths saved =
        SavedDeaths.newBuilder()
            .setKnown(holds.deaths(System.nanoTime()))
            .setWallMillis(System.currentTimeMillis())
            .setProcess(process)
            .build();
    try {
      CheckedFiles.write(file, saved.toByteArray());
    } catch (IOException e) {
      log.warn("Cannot save {}: {}", file, e.toString());
    }
  }
}
