package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Alarm;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Internal;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.runtime.outgoing.RandomIds;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class RandomIdsTest {
  private final Workbench bench = new Workbench(1, Drawer.class);

  public static final class Drawer extends DurableObject {
    private final DurableMap<Long> held = map("held", Long.class);

    public List<String> draw() {
      List<String> ids =
          List.of(randomId(), object(Drawer.class, "helper").call(Drawer::fresh), randomId());
      holdAll(ids);
      return ids;
    }

    public void holdAll(List<String> ids) {
      ids.forEach(id -> object(Drawer.class, "budget").independently().call(Drawer::hold, id));
      ids.forEach(this::hold);
    }

    public void drawLater() {
      setAlarm("draw", Instant.EPOCH);
    }

    public void drawByMessage() {
      object(Drawer.class, "x").send(Drawer::draw);
    }

    @Override
    protected void onAlarm(Alarm alarm) {
      draw();
    }

    @Internal
    public String fresh() {
      return randomId();
    }

    @Internal
    public void hold(String id) {
      held.put(id, 1L);
    }

    @ReadOnly
    public List<String> held() {
      return List.copyOf(held.all().keySet());
    }
  }

  @ParameterizedTest
  @CsvSource({"x, draw", "x, drawLater", "sender, drawByMessage"})
  void turnsAreAlike_eachGetsIdsOfItsOwn(String name, String method) {
    for (int i = 0; i < 5; i++) {
      bench.call("drawer/" + name, method, Map.of());
      bench.world.runFor(5000);
    }

    assertThat(heldBy("x"))
        .hasSize(15)
        .isEqualTo(heldBy("budget"))
        .allMatch(id -> UUID.fromString(id).version() == 4);
  }

  @ParameterizedTest
  @CsvSource({"x, draw", "x, drawLater", "sender, drawByMessage"})
  void ownerIsLostAfterAnotherObjectHasKeptTheIds_theNextOwnerDrawsTheSame(
      String name, String method) {
    assertThat(loseOwnerAndRetry(name, method).code()).isEqualTo(Code.OK);

    assertThat(heldBy("budget")).hasSize(3).isEqualTo(heldBy("x"));
  }

  private Result loseOwnerAndRetry(String name, String method) {
    List<Object> lost = new ArrayList<>();
    bench.cluster.network.loses = it -> savesIdsOfX(it) && lost.add(it);
    bench.send("drawer/" + name, method, Map.of(), "key", _ -> {});
    for (int i = 0; i < 1000 && lost.isEmpty(); i++) {
      bench.world.runFor(10);
    }
    assertThat(lost).isNotEmpty();
    bench.cluster.hosts.forEach(bench::restart);
    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(30_000);
    return bench.await("drawer/" + name, method, Map.of(), "key");
  }

  @Test
  void secretDiffers_soDoesTheIdForTheSameKey() {
    assertThat(RandomIds.derive(RandomIds.newSecret(), "key"))
        .isNotEqualTo(RandomIds.derive(RandomIds.newSecret(), "key"));
  }

  private static boolean savesIdsOfX(Object message) {
    return message instanceof Batch batch
        && Batches.operationsOf(batch).stream()
            .anyMatch(
                it -> it.getObject().equals("drawer/x") && it.getCommit().getWritesCount() >= 3);
  }

  private List<String> heldBy(String name) {
    return bench
        .call("drawer/" + name, "held", Map.of())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
