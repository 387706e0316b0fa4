package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.edge.Result;
import io.tenure.wire.Call;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * {@link Biller}s on a simulated cluster. The payer lives in one shard, and the rest in another.
 */
final class BillingBench {
  static final String PAYER = "biller/payer";

  final Workbench bench;
  final World world;
  final SimNetwork network;

  int lostAnswers;

  BillingBench(Duration keyWindow) {
    bench = new Workbench(1, keyWindow, Biller.class);
    world = bench.world;
    network = bench.cluster.network;
    setMood("payer", "");
    bench.home = "c";
    setMood("account", "");
  }

  void setMood(String name, String mood) {
    bench.call("biller/" + name, "setMood", Map.of("mood", mood));
  }

  void begin(String turn, String style) {
    bench.call(PAYER, "begin", Map.of("turn", turn, "style", style));
  }

  /** Its calls are saved at once. New hosts then go on with it. */
  void beginOnOlderHosts(String turn, String style, BiConsumer<Call, ObjectOrigin.Builder> change) {
    FirstFormat.withOlderCallers(
        bench,
        change,
        () -> {
          bench.call(PAYER, "begin", Map.of("turn", turn, "style", style));
          world.runFor(2500);
        });
    assertThat(notesOf("account")).isNotEmpty();
  }

  Result bill(String style, String key) {
    return bench.await(PAYER, "bill", Map.of("style", style), key);
  }

  List<String> notesOf(String name) {
    List<String> notes = new ArrayList<>();
    bench.call("biller/" + name, "notes", Map.of()).forEach(note -> notes.add(note.asString()));
    return notes;
  }

  SimNode ownerOf(String name) {
    return network.nodes.get(bench.await("biller/" + name, "notes", Map.of(), "").owner());
  }

  /** Charges arrive and are applied, but from this one on their answers do not come back. */
  void loseAnswersFromCharge(int number) {
    Set<String> keys = new HashSet<>();
    Set<Long> ids = new HashSet<>();
    network.loses =
        message -> {
          if (message instanceof Call call && call.getMethod().equals("charge")) {
            keys.add(call.getKey());
            int earlier = call.getOrigin().getTransaction().getProgress().getWritingCalls();
            if (Math.max(keys.size(), earlier + 1) >= number) {
              ids.add(call.getId());
            }
          }
          return message instanceof Reply reply
              && reply.getStatus() == Status.OK
              && ids.contains(reply.getId())
              && ++lostAnswers > 0;
        };
  }

  void mendNetwork() {
    network.loses = _ -> false;
  }
}
