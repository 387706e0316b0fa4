package io.tenure.torture.load;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Reply;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * An operator who keeps sending shares of one region's names from each of its shards to the next.
 * The usual checks judge the objects, all of which are in some share.
 */
record ShareShuffler(Recorder recorder, String region, List<Edge> edges, SplittableRandom random) {
  private static final Duration TIMEOUT = Duration.ofSeconds(6);
  private static final int RANGES = 8;
  private static final int SHARES_PER_RANGE = 128;

  void run(Crew crew) {
    int[] transfersByRange = new int[RANGES];
    int transfers = 0;
    while (crew.rest(random.nextInt(500))) {
      try {
        int range = random.nextInt(RANGES);
        if (passOn(range, transfersByRange[range])) {
          transfersByRange[range]++;
          transfers++;
        }
      } catch (UncheckedIOException _) {
        // The edge is down or slow.
      }
    }
    String finding = "%d transfers of shares succeeded in region %s".formatted(transfers, region);
    recorder.observe(Promise.CONTRACT, transfers > 0, finding);
  }

  private boolean passOn(int range, int transfersSoFar) {
    List<Integer> shards = shards();
    if (shards.size() < 2) {
      return false;
    }
    String path =
        "/v1/admin/shards/%d/transfer?to=%d&shares=%d-%d"
            .formatted(
                shards.get(transfersSoFar % shards.size()),
                shards.get((transfersSoFar + 1) % shards.size()),
                range * SHARES_PER_RANGE,
                (range + 1) * SHARES_PER_RANGE - 1);
    return anyEdge().send(Call.of("POST", path), TIMEOUT).isOk();
  }

  private List<Integer> shards() {
    Reply groups = anyEdge().send(Call.of("GET", "/v1/admin/shards"), TIMEOUT);
    if (!groups.isOk()) {
      return List.of();
    }
    return groups
        .json()
        .valueStream()
        .filter(it -> it.path("kind").asString().equals("shard"))
        .filter(it -> it.path("home").asString().equals(region))
        .map(it -> it.path("id").asInt())
        .toList();
  }

  private Client anyEdge() {
    return new Client(edges.get(random.nextInt(edges.size())).url());
  }
}
