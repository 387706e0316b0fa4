package io.tenure.node;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Layout;
import io.tenure.host.hold.DeathNews;
import io.tenure.host.hold.Holds;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.NodeAddresses;
import io.tenure.wire.SavedDeaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What outlives a host's process: its {@link Will}, and a file of the deaths that it has heard of.
 * Any thread may use it.
 */
final class DeathRecords {
  private static final Logger log = LoggerFactory.getLogger(DeathRecords.class);

  final Holds holds = new Holds();

  private final long process = new SecureRandom().nextLong();
  private final String node;
  private final Path file;
  private final ByteBuffer memory;

  /** Null if none could be started. */
  private final Witness witness;

  /** In a container the witness ends with the JVM, and only the next process finds the will. */
  private final byte[] earlierWill;

  private volatile ByteString secret = ByteString.EMPTY;
  private volatile Will will;

  DeathRecords(String node, Path file, Path sharedMemory) {
    this.node = node;
    this.file = file;
    SavedDeaths saved = load();
    long downMillis =
        Math.clamp(System.currentTimeMillis() - saved.getWallMillis(), 0, Integer.MAX_VALUE);
    holds.learn(saved.getKnown(), System.nanoTime() - Duration.ofMillis(downMillis).toNanos());
    earlierWill = Witness.takeWillOf(sharedMemory, saved.getProcess());
    witness = Halting.IS_PROCESS_SHARED ? null : startWitness(sharedMemory);
    memory = witness != null ? witness.memory : ByteBuffer.allocateDirect(Will.BYTES);
    will = Will.drawUp(memory, process, node, secret);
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

  private Witness startWitness(Path sharedMemory) {
    try {
      return new Witness(sharedMemory, process);
    } catch (IOException e) {
      log.info("If this JVM crashes, nobody will learn which code it ran: {}", e.toString());
      return null;
    }
  }

  Will will() {
    return will;
  }

  /** Takes the secret and the other hosts' addresses from the map. */
  synchronized void follow(Layout layout) {
    if (!layout.map().getIdSecret().equals(secret)) {
      secret = layout.map().getIdSecret();
      will = Will.drawUp(memory, process, node, secret);
      learnFrom(earlierWill, /* crashedThread= */ "");
    }
    try {
      if (witness != null) {
        witness.sendTo(
            DeathNews.firstToHear(layout, node).stream()
                .map(host -> layout.node(host.node()).orElseThrow().getAddress())
                .filter(NodeAddresses::isWellFormed)
                .toList());
      }
    } catch (IOException e) {
      log.warn("Cannot tell this host's witness of the other hosts: {}", e.toString());
    }
  }

  /** Returns whether the will is genuine, and was news. */
  boolean learnFrom(byte[] otherWill, String crashedThread) {
    return Will.read(otherWill, crashedThread, secret).map(this::learn).orElse(false);
  }

  void noteOwnDeath(Death.Cause cause, List<Long> suspects) {
    learn(
        Death.newBuilder()
            .setProcess(process)
            .setNode(node)
            .setCause(cause)
            .addAllSuspects(suspects)
            .build());
  }

  private boolean learn(Death death) {
    return death.getSuspectsCount() > 0
        && holds.learn(Deaths.newBuilder().addDeaths(death).build(), System.nanoTime());
  }

  void noteOrderlyStop() {
    try {
      if (witness != null) {
        witness.dismiss();
      }
    } catch (IOException e) {
      log.warn("Cannot dismiss this host's witness: {}", e.toString());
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
