package io.tenure.system.releases.make;

import static io.tenure.system.releases.Release.CALL_LOGS;
import static io.tenure.system.releases.Release.CHAINED_KEYS;
import static io.tenure.system.releases.Release.DEPLOYS;
import static io.tenure.system.releases.Release.MESSAGES;
import static io.tenure.system.releases.Release.TRANSACTIONS;
import static io.tenure.system.releases.Release.VALUES;

import io.tenure.system.releases.Release;
import io.tenure.system.releases.Step;
import io.tenure.system.releases.ThreeNodes;
import io.tenure.testkit.Name;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Which stories a release gets, apart from those of its {@link Load}. */
final class Cast {
  private interface Plot {
    void play(Story story, Name object) throws Exception;
  }

  private final ThreeNodes cluster;
  private final Release release;
  private final List<Callable<Map.Entry<String, List<Step>>>> plays = new ArrayList<>();

  Cast(ThreeNodes cluster, Release release, List<String> tokens) {
    this.cluster = cluster;
    this.release = release;
    for (int i = 0; i < 5; i++) {
      add(VALUES, "shelf", "é/😀 " + i, FinishedWork::shelf);
    }
    add(VALUES, "shelf", "large", FinishedWork::largeShelf);
    add(MESSAGES, "shelf", "moved", FinishedWork::movedShelf);
    add(MESSAGES, "shelf", "generated", (story, _) -> FinishedWork.shelfWithGeneratedName(story));
    add(MESSAGES, "curio", "values", FinishedWork::curio);
    add(MESSAGES, "curio", "listed", FinishedWork::deletedAndListed);
    add(
        MESSAGES,
        "tally",
        "callers",
        (story, tally) -> FinishedWork.keysOfCallers(story, tally, tokens));
    add(MESSAGES, "lounge", "sockets", FinishedWork::lounge);
    add(MESSAGES, "yjs", "small", (story, room) -> FinishedWork.yjs(story, room.name(), 2));
    add(MESSAGES, "yjs", "large", (story, room) -> FinishedWork.yjs(story, room.name(), 600));
    add(DEPLOYS, "library", "books", FinishedWork::library);
    add(DEPLOYS, "basket", "values", FinishedWork::basket);
    add(DEPLOYS, "webhook", "keys", (story, hook) -> FinishedWork.webhook(story, hook, release));

    add(MESSAGES, "relay", "messages", WaitingWork::messages);
    add(MESSAGES, "relay", "effect", WaitingWork::effect);
    add(MESSAGES, "relay", "alarms", WaitingWork::alarms);
    add(TRANSACTIONS, "relay", "dead-letter", WaitingWork::deadLetter);
    add(DEPLOYS, "basket", "waiting", WaitingWork::basket);
    add(CHAINED_KEYS, "raffle", "random-id", WaitingWork::raffle);
    addDebts(/* byClock= */ false);
    // Only these saved a turn's readings of the clock. The others paid again in each attempt.
    if (release == CALL_LOGS || release.has(CHAINED_KEYS)) {
      addDebts(/* byClock= */ true);
    }
  }

  private void addDebts(boolean byClock) {
    for (String root : List.of("client", "message", "alarm", "undelivered", "effect")) {
      addDebt(root, /* rejects= */ false, byClock);
    }
    // An alarm that has thrown starts afresh, and so pays again, from 1dec419f on.
    for (String root : List.of("undelivered", "effect")) {
      addDebt(root, /* rejects= */ true, byClock);
    }
  }

  private void addDebt(String root, boolean rejects, boolean byClock) {
    String name = root + (rejects ? "-rejects" : "") + (byClock ? "-by-clock" : "");
    add(
        MESSAGES,
        "debtor",
        name,
        (story, debtor) -> WaitingWork.debt(story, debtor, root, rejects, byClock, release));
  }

  /** A story is played in each region, since the nodes keep their data in different ways. */
  private void add(Release since, String type, String name, Plot plot) {
    for (String region : release.has(since) ? ThreeNodes.IDS : List.<String>of()) {
      var story = new Story(cluster, plays.size());
      var object = new Name(type, name + "-" + region);
      plays.add(
          () -> {
            plot.play(story, object);
            return Map.entry(type + "/" + object.name(), story.steps());
          });
    }
  }

  Map<String, List<Step>> play() throws InterruptedException, ExecutionException {
    Map<String, List<Step>> stories = new TreeMap<>();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Map.Entry<String, List<Step>>> story : threads.invokeAll(plays)) {
        stories.put(story.get().getKey(), story.get().getValue());
      }
    }
    return stories;
  }
}
