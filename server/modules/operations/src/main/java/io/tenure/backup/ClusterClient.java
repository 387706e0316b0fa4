package io.tenure.backup;

import io.tenure.cluster.Layout;
import io.tenure.wire.Answer;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Formats;
import io.tenure.wire.MapOffered;
import io.tenure.wire.Question;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/**
 * Puts questions to a cluster's groups, and keeps asking through elections and the loss of nodes.
 * Every question must be harmless to repeat. Any thread may use it.
 */
final class ClusterClient {
  private static final Duration PAUSE = Duration.ofMillis(200);

  private record View(Layout layout, String relaysRegion) {}

  private final HttpRelay relay;
  private final Duration patience;
  private final Map<Integer, String> leaders = new ConcurrentHashMap<>();
  private final Map<Integer, String> readers = new ConcurrentHashMap<>();
  private volatile View view;

  ClusterClient(HttpRelay relay, Duration patience) {
    this.relay = relay;
    this.patience = patience;
  }

  Duration patience() {
    return patience;
  }

  /** Fetches the map. The first time it tries each address once, and so reports a mistake early. */
  Layout layout() throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (int tries = 1; ; tries++) {
      try {
        return refresh();
      } catch (IOException e) {
        if (view == null ? tries >= relay.addresses() : isPast(deadlineNanos)) {
          throw new BackupException(e.getMessage());
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  /** Waits for a cluster that may still be starting. It says why at once, in case of a mistake. */
  void awaitStart(Consumer<String> progress) throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (int tries = 1; view == null; tries++) {
      try {
        refresh();
      } catch (IOException e) {
        if (tries >= relay.addresses() && isPast(deadlineNanos)) {
          throw new BackupException(e.getMessage());
        } else if (tries == relay.addresses()) {
          progress.accept(
              "Waiting up to %d s for the cluster to start: %s"
                  .formatted(patience.toSeconds(), e.getMessage()));
        }
        Thread.sleep(PAUSE);
      }
    }
  }

  /** A map with every change that was made before this call. A node's own copy may be older. */
  Layout currentLayout() throws BackupException, InterruptedException {
    Layout layout = layout();
    Question.Builder confirm =
        Question.newBuilder().setConfirmMap(Question.Plain.getDefaultInstance());
    long version = askLeader(Layout.MAP_GROUP, confirm).getMapVersion();
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    while (layout.map().getVersion() < version) {
      if (isPast(deadlineNanos)) {
        throw new BackupException("the node at --url does not get the cluster's newest map");
      }
      Thread.sleep(PAUSE);
      layout = layout();
    }
    requireServedFormat(layout.map());
    return layout;
  }

  static void requireServedFormat(ClusterMap map) throws BackupException {
    if (!Formats.isServed(map)) {
      throw new BackupException(
          "this command is newer than the cluster. Use its nodes' release, or finish their upgrade");
    }
  }

  Answer askLeader(int group, Question.Builder question)
      throws BackupException, InterruptedException {
    return ask(group, question.build(), leaders);
  }

  /**
   * Asks the replica that is nearest to the relay, or else another. The answer is that the snapshot
   * is gone only if no replica that can be reached has it.
   */
  Answer askAnyReplica(int group, Question.Builder question)
      throws BackupException, InterruptedException {
    return ask(group, question.build(), readers);
  }

  /** Sends the question once to each replica, and ignores what they answer. */
  void tellEachReplica(int group, Question.Builder question)
      throws BackupException, IOException, InterruptedException {
    Question built = question.build();
    List<String> members = membersOf(group);
    Parallel.map(
        members,
        members.size(),
        node -> {
          try {
            return relay.ask(view.layout.map().getCluster(), group, node, built);
          } catch (IOException _) {
            // The others must still be told.
            return Answer.getDefaultInstance();
          }
        });
  }

  /**
   * Waits until each replica of the group can answer this read of a snapshot. Returns those that do
   * not have the snapshot in time, have lost it, or cannot be reached.
   */
  List<String> awaitEachReplica(int group, Question.Builder read)
      throws BackupException, IOException, InterruptedException {
    Question built = read.build();
    List<String> members = membersOf(group);
    List<Boolean> haveIt = Parallel.map(members, members.size(), it -> await(group, it, built));
    return members.stream().filter(it -> !haveIt.get(members.indexOf(it))).toList();
  }

  private boolean await(int group, String node, Question read)
      throws BackupException, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    do {
      try {
        Answer answer = relay.ask(view.layout.map().getCluster(), group, node, read);
        // A replica that is behind names its group. The relay names none if it gets no answer.
        if (!answer.hasDeclined() || answer.getDeclined().getGroup() != group) {
          return answer.hasExported();
        }
      } catch (IOException _) {
        // The next try goes through another node.
      }
      Thread.sleep(PAUSE);
    } while (!isPast(deadlineNanos));
    return false;
  }

  private Answer ask(int group, Question question, Map<Integer, String> lastToAnswer)
      throws BackupException, InterruptedException {
    long deadlineNanos = 0;
    Set<String> lackSnapshot = new HashSet<>();
    String node = lastToAnswer.getOrDefault(group, memberAfter("", group));
    for (int tries = 1; ; tries++) {
      String trouble = "it has no leader, or is overloaded";
      // Trouble with the relay says nothing about the replica, which is then asked again.
      String next = node;
      try {
        Answer answer = relay.ask(view.layout.map().getCluster(), group, node, question);
        if (answer.hasRefusal()) {
          throw new BackupException("group %d refuses: %s".formatted(group, answer.getRefusal()));
        } else if (answer.hasSnapshotIsGone()) {
          lackSnapshot.add(node);
        } else if (!answer.hasDeclined()) {
          lastToAnswer.put(group, node);
          return answer;
        }
        next = memberAfter(node, group);
        refresh();
      } catch (IOException e) {
        trouble = e.getMessage();
      }
      if (tries == 1) {
        // A large question may have taken long to send, although nothing was wrong.
        deadlineNanos = System.nanoTime() + patience.toNanos();
      }
      if (!lackSnapshot.isEmpty()
          && (lackSnapshot.containsAll(membersOf(group)) || isPast(deadlineNanos))) {
        return Answer.newBuilder().setSnapshotIsGone(Question.Plain.getDefaultInstance()).build();
      } else if (isPast(deadlineNanos)) {
        throw new BackupException(
            "group %d has not answered for %d s: %s"
                .formatted(group, patience.toSeconds(), trouble));
      }
      if (next.equals(node) || next.equals(memberAfter("", group))) {
        Thread.sleep(PAUSE);
      }
      node = next;
    }
  }

  private String memberAfter(String node, int group) throws BackupException {
    List<String> members = membersOf(group);
    if (members.isEmpty()) {
      throw BackupException.overtaken("shard " + group + " has retired");
    }
    return members.get((members.indexOf(node) + 1) % members.size());
  }

  private List<String> membersOf(int group) {
    View now = view;
    return now.layout.nearestFirst(now.relaysRegion, now.layout.group(group).getMembersList());
  }

  /** Several relays may have maps of different ages, and the newest counts. */
  private Layout refresh() throws IOException, BackupException, InterruptedException {
    MapOffered offer = relay.map();
    var fetched = new Layout(offer.getMap());
    if (offer.getMap().getVersion() == 0) {
      throw new IOException(offer.getNode().getId() + " has not joined a cluster yet");
    }
    synchronized (this) {
      Layout known = view == null ? fetched : view.layout;
      if (!known.map().getCluster().equals(offer.getMap().getCluster())) {
        throw new BackupException("the addresses in --url belong to different clusters");
      }
      boolean isNewer = offer.getMap().getVersion() > known.map().getVersion();
      view = new View(isNewer ? fetched : known, offer.getNode().getRegion());
      return view.layout;
    }
  }

  private static boolean isPast(long deadlineNanos) {
    return System.nanoTime() - deadlineNanos > 0;
  }
}
