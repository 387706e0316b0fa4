package io.tenure.backup;

import com.google.protobuf.ByteString;
import io.tenure.wire.Answer;
import io.tenure.wire.ExportPage;
import io.tenure.wire.Group;
import io.tenure.wire.Question;
import io.tenure.wire.ReadSnapshot;
import io.tenure.wire.SnapshotOrder;
import io.tenure.wire.SnapshotOrder.Action;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A snapshot of each of a cluster's groups, kept alive until it is released. */
final class ClusterSnapshot implements AutoCloseable {
  /** Replicas drop a snapshot after a minute, so several of these orders in a row may be lost. */
  private static final Duration KEEP_INTERVAL = Duration.ofSeconds(10);

  private static final Duration LONGEST_TIDYING = Duration.ofSeconds(3);

  /** Every row's key begins with a lower byte, so a read from here is empty. */
  private static final ByteString PAST_ALL_ROWS = ByteString.copyFrom(new byte[] {(byte) 0xff});

  private record Held(long logIndex, CountDownLatch released) {}

  private final ClusterClient cluster;
  private final Map<Integer, Held> held = new ConcurrentHashMap<>();

  /** By shard. They tell the target of a transfer whether its copy of the shares counts. */
  private final Map<Integer, Long> committedTransfers = new ConcurrentHashMap<>();

  private final ExecutorService keepers = Executors.newVirtualThreadPerTaskExecutor();

  ClusterSnapshot(ClusterClient cluster) {
    this.cluster = cluster;
  }

  /**
   * From its snapshot until it is told that all have theirs, a shard holds back what its objects
   * send to others. So the snapshots agree on every message, although their moments differ.
   */
  void takeOfShards(List<Group> shards) throws BackupException, IOException, InterruptedException {
    takeOf(shards);
    if (Parallel.map(shards, shards.size(), this::releaseMessages).contains(false)) {
      throw BackupException.overtaken(
          "a shard was slow or changed its leader during the snapshots");
    }
  }

  void takeOf(List<Group> groups) throws BackupException, IOException, InterruptedException {
    Parallel.map(groups, groups.size(), group -> take(group.getId()));
  }

  /** Returns whether they had been held all along. */
  private boolean releaseMessages(Group shard) throws BackupException, InterruptedException {
    Question.Builder release = Question.newBuilder().setReleaseMessages(logIndexOf(shard.getId()));
    return cluster.askLeader(shard.getId(), release).getMessagesWereHeld();
  }

  private Held take(int group) throws BackupException, InterruptedException {
    Answer answer = cluster.askLeader(group, order(Action.TAKE, 0));
    if (answer.getCommittedTransfer() != 0) {
      committedTransfers.put(group, answer.getCommittedTransfer());
    }
    var taken = new Held(answer.getSnapshot(), new CountDownLatch(1));
    held.put(group, taken);
    keepers.execute(() -> keep(group, taken));
    return taken;
  }

  /**
   * A follower takes its snapshot only when it hears that the order is committed, and never if its
   * peers are lost before that. So this waits for all replicas, and returns the nodes that lack
   * one.
   */
  Set<String> awaitReplicas(List<Group> groups)
      throws BackupException, IOException, InterruptedException {
    Set<String> lacking = new TreeSet<>();
    Parallel.map(
            groups,
            groups.size(),
            group -> cluster.awaitEachReplica(group.getId(), readOf(group.getId(), PAST_ALL_ROWS)))
        .forEach(lacking::addAll);
    return lacking;
  }

  long logIndexOf(int group) {
    return held.get(group).logIndex();
  }

  /** The page ends before {@code to}, unless that is empty. */
  ExportPage read(int group, ByteString from, ByteString to)
      throws BackupException, InterruptedException {
    Question.Builder question = readOf(group, from);
    question.getReadSnapshotBuilder().setTo(to);
    return ask(group, question);
  }

  /** A page that says only where the pages after the one at this position begin. */
  ExportPage findStarts(int group, ByteString from, int pages)
      throws BackupException, InterruptedException {
    Question.Builder question = readOf(group, from);
    question.getReadSnapshotBuilder().setStartsWanted(pages).setWantsPageBytes(true);
    return ask(group, question);
  }

  private ExportPage ask(int group, Question.Builder read)
      throws BackupException, InterruptedException {
    Answer answer = cluster.askAnyReplica(group, read);
    if (!answer.hasExported()) {
      throw BackupException.overtaken("every replica of group " + group + " has lost its snapshot");
    }
    return answer.getExported();
  }

  private Question.Builder readOf(int group, ByteString from) {
    return Question.newBuilder()
        .setReadSnapshot(
            ReadSnapshot.newBuilder()
                .setSnapshot(logIndexOf(group))
                .setFrom(from)
                .putAllCommittedTransfers(committedTransfers));
  }

  void release(int group) {
    held.get(group).released().countDown();
  }

  private void keep(int group, Held snapshot) {
    try {
      boolean isReleased = false;
      while (!isReleased) {
        isReleased = snapshot.released().await(KEEP_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        try {
          if (isReleased) {
            cluster.askLeader(group, order(Action.DROP, snapshot.logIndex()));
          } else {
            // The group may have no leader any more, and one replica is enough to read from.
            cluster.tellEachReplica(group, order(Action.KEEP, snapshot.logIndex()));
          }
        } catch (BackupException | IOException _) {
          // If the snapshot lapses, the next read finds that out.
        }
      }
    } catch (InterruptedException _) {
      // The backup is over, and the snapshot lapses by itself.
    }
  }

  private static Question.Builder order(Action action, long logIndex) {
    SnapshotOrder.Builder order =
        SnapshotOrder.newBuilder().setAction(action).setSnapshot(logIndex);
    return Question.newBuilder().setSnapshot(order);
  }

  @Override
  public void close() {
    held.keySet().forEach(this::release);
    keepers.shutdown();
    try {
      keepers.awaitTermination(LONGEST_TIDYING.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      keepers.shutdownNow();
    }
  }
}
