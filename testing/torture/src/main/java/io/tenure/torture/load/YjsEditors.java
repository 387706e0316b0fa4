package io.tenure.torture.load;

import io.tenure.testkit.Patience;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Edits one Yjs document through every edge. The protocol acknowledges nothing, so there are two
 * promises to check: whatever anybody has received is durable, and a connection that stays open has
 * had all its edits saved, and has received everybody else's.
 */
final class YjsEditors implements SelfChecking {
  private final Recorder recorder;
  private final String document;
  private final Queue<YjsTab> tabs = new ConcurrentLinkedQueue<>();
  private final AtomicLong authors = new AtomicLong();
  private int reads;
  private int characters;

  YjsEditors(Recorder recorder, String document) {
    this.recorder = recorder;
    this.document = document;
  }

  @Override
  public void start(Crew crew, List<Edge> edges, SplittableRandom random) {
    for (Edge edge : edges) {
      SplittableRandom dice = random.split();
      crew.start(() -> edit(crew, edge, dice));
    }
  }

  private void edit(Crew crew, Edge edge, SplittableRandom dice) {
    while (crew.rest(dice.nextInt(1000))) {
      var tab = new YjsTab(edge, document, authors.incrementAndGet());
      tabs.add(tab);
      while (!tab.isOver() && crew.rest(dice.nextInt(400))) {
        if (tab.hasDocument()) {
          tab.edit();
        } else {
          tab.askForAwareness();
        }
      }
    }
  }

  @Override
  public void audit(List<Edge> edges) {
    List<String> complaints = SelfChecking.awaitNone(() -> complaints(edges));
    String claim =
        "%d characters from %d connections were durable when relayed, and none was shed"
            .formatted(characters, tabs.size());
    recorder.observe(Promise.YJS, characters > 0 && complaints.isEmpty(), claim + " " + complaints);
    tabs.forEach(YjsTab::close);
  }

  private List<String> complaints(List<Edge> edges) {
    var reader = new YjsTab(edges.get(reads++ % edges.size()), document, 0);
    for (int i = 0; i < 100 && !reader.hasDocument() && !reader.isOver(); i++) {
      Patience.letPass(Duration.ofMillis(100));
    }
    reader.close();
    if (!reader.hasDocument()) {
      return List.of("the document cannot be read: " + reader.nonsense());
    }
    Map<Long, BitSet> stored = reader.seen();
    characters = stored.values().stream().mapToInt(BitSet::cardinality).sum();
    List<String> complaints = new ArrayList<>();
    for (YjsTab tab : tabs) {
      if (!tab.isOver()) {
        tab.askForAwareness();
      }
      Map<Long, BitSet> seen = tab.seen();
      int saved = stored.getOrDefault(tab.author, new BitSet()).cardinality();
      if (tab.nonsense() != null) {
        complaints.add(tab.author + ": " + tab.nonsense());
      } else if (!covers(stored, seen)) {
        complaints.add(tab.author + " received edits that are now lost");
      } else if (saved > tab.written() || (!tab.isOver() && saved < tab.written())) {
        complaints.add(
            "%d wrote %d characters, and %d are saved".formatted(tab.author, tab.written(), saved));
      } else if (!tab.isOver() && !covers(seen, stored)) {
        complaints.add(tab.author + " is connected, but lacks edits");
      }
    }
    return complaints;
  }

  private static boolean covers(Map<Long, BitSet> whole, Map<Long, BitSet> part) {
    return part.entrySet().stream()
        .allMatch(
            clocks -> {
              var missing = (BitSet) clocks.getValue().clone();
              missing.andNot(whole.getOrDefault(clocks.getKey(), new BitSet()));
              return missing.isEmpty();
            });
  }
}
