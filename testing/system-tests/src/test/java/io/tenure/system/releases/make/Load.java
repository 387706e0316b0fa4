package io.tenure.system.releases.make;

import static io.tenure.system.releases.Step.When.ALWAYS;
import static io.tenure.system.releases.Step.When.SOON;

import io.tenure.system.releases.Answer;
import io.tenure.system.releases.Release;
import io.tenure.system.releases.Step;
import io.tenure.system.releases.ThreeNodes;
import io.tenure.testkit.Admin;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/** Keeps writes, messages, calls, moves and transfers under way, each at every stage. */
final class Load {
  private static final int LANES_OF_EACH_KIND = 6;

  private final ThreeNodes cluster;
  private final Release release;
  private final List<Lane> lanes = new ArrayList<>();
  private final List<Thread> threads = new ArrayList<>();
  private volatile boolean isOver;

  /** One client, which numbers its writes to one object, and repeats each until it is answered. */
  private final class Lane {
    final Story story = new Story(cluster, lanes.size());
    final Name object;
    final String method;
    final List<Call> sent = new CopyOnWriteArrayList<>();
    final AtomicInteger answered = new AtomicInteger();

    Lane(String type, String name, String method) {
      this.object = new Name(type, name + "-" + lanes.size());
      this.method = method;
    }

    boolean hasPeer() {
      return object.type().equals("relay");
    }

    boolean moves() {
      return object.name().startsWith("moving");
    }

    Name peer() {
      return new Name(object.type(), object.name() + "-peer");
    }

    void write() {
      if (sent.isEmpty() && hasPeer()) {
        story.createAbroad(peer());
      }
      if (answered.get() == sent.size()) {
        sent.add(story.write(object, method, "{\"id\":\"" + answered + "\"}"));
      }
      Reply reply = cluster.edgeFor(sent.getLast()).send(sent.getLast());
      if (!reply.isRetryable()) {
        if (!reply.value().equals(result(answered.get(), "old").body())) {
          throw new AssertionError(sent.getLast() + " got " + reply);
        }
        answered.incrementAndGet();
      }
    }

    void move() {
      if (answered.get() > 0) {
        Client edge = story.edge();
        Reply placement = edge.get(object.adminPath());
        if (placement.isOk()) {
          edge.send(story.move(object, story.nextRegion(placement.value().get("home").asString())));
        }
      }
    }

    /** A write that had no answer yet may have been saved or not. Either way it applies once. */
    List<Step> steps(int confirmed) {
      var later = new Story(cluster, 0);
      List<String> ids = new ArrayList<>();
      for (Call write : sent) {
        int entry = ids.size();
        if (entry < confirmed) {
          later.expect(ALWAYS, write, result(entry, "old"));
        } else {
          later.expect(ALWAYS, write, result(entry, "old"), result(entry, "new"));
        }
        ids.add(Integer.toString(entry));
      }
      if (moves()) {
        later.expect(
            SOON,
            story.move(object, story.home()),
            Answer.of("{\"home\":\"" + story.home() + "\"}"));
      }
      later.expect(ALWAYS, object.get("ids"), Answer.ofTexts(ids));
      if (hasPeer()) {
        later.expect(
            method.equals("callAndAdd") ? ALWAYS : SOON, peer().get("ids"), Answer.ofTexts(ids));
      }
      return later.steps();
    }
  }

  Load(ThreeNodes cluster, Release release) {
    this.cluster = cluster;
    this.release = release;
    addLanes("tally", "writing", "add");
    if (release.has(Release.MESSAGES)) {
      addLanes("relay", "sending", "sendAndAdd");
      addLanes("relay", "calling", "callAndAdd");
      addLanes("relay", "calling", "callAndAdd");
      addLanes("tally", "moving", "add");
      addLanes("tally", "moving", "add");
    }
  }

  private void addLanes(String type, String name, String method) {
    for (int i = 0; i < LANES_OF_EACH_KIND; i++) {
      lanes.add(new Lane(type, name, method));
    }
  }

  private static Answer result(int entry, String era) {
    return Answer.ofText("entry " + entry + " by " + era);
  }

  /** Returns once every lane has had a few answers. */
  void start() {
    for (Lane lane : lanes) {
      repeat(lane::write, lane.method.equals("callAndAdd") ? 800 : 2000);
      if (lane.moves()) {
        repeat(lane::move, 1000);
      }
    }
    if (release.has(Release.DEPLOYS)) {
      ThreeNodes.IDS.forEach(region -> repeat(transfersIn(region), 500));
    }
    Patience.await("the load")
        .until(() -> lanes.stream().allMatch(lane -> lane.answered.get() >= 3));
  }

  /** Asks for a third of the shares to go to and fro. A request is refused while another lasts. */
  private Runnable transfersIn(String region) {
    Client edge = cluster.edge("a");
    List<String> shards =
        shards(cluster).stream()
            .filter(shard -> shard.home().equals(region))
            .map(Admin.Shard::id)
            .toList();
    return () -> {
      int from = ThreadLocalRandom.current().nextInt(2);
      String path =
          "/v1/admin/shards/%s/transfer?to=%s&shares=0-340"
              .formatted(shards.get(from), shards.get(1 - from));
      edge.send(Call.of("POST", path));
    };
  }

  /** The one partition of the directory is listed too, with the lowest id. */
  static List<Admin.Shard> shards(ThreeNodes cluster) {
    return new Admin(cluster.edge("a")).shards().stream().skip(1).toList();
  }

  private void repeat(Runnable action, int longestPauseMillis) {
    Runnable loop =
        () -> {
          while (!isOver) {
            try {
              action.run();
            } catch (UncheckedIOException nodeHasEnded) {
              // The request stays unanswered.
            }
            Patience.letPass(
                Duration.ofMillis(ThreadLocalRandom.current().nextInt(longestPauseMillis)));
          }
        };
    threads.add(Thread.ofVirtual().start(loop));
  }

  void stop() throws InterruptedException {
    isOver = true;
    for (Thread thread : threads) {
      thread.join();
    }
  }

  /** How many writes of each lane have been confirmed so far. */
  List<Integer> confirmed() {
    return lanes.stream().map(lane -> lane.answered.get()).toList();
  }

  Map<String, List<Step>> stories(List<Integer> confirmed) {
    Map<String, List<Step>> stories = new TreeMap<>();
    for (int i = 0; i < lanes.size(); i++) {
      Lane lane = lanes.get(i);
      stories.put(lane.object.type() + "/" + lane.object.name(), lane.steps(confirmed.get(i)));
    }
    return stories;
  }
}
