package io.tenure.simulation;

import static io.tenure.simulation.Actor.call;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import io.tenure.wire.Call;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Items that fill a host's memory while they wait do not hold up those that could go on. */
class OutboxFairnessTest {
  private final Workbench bench = new Workbench(1, Office.class);

  public static final class Office extends DurableObject {
    private final Cell<Integer> done = cell("done", 0);

    record Errand(String input) implements Effect {
      @Override
      public String run(Context context) {
        return "done";
      }
    }

    /** Sends each receiver the numbers from 0 on, by turns. */
    public void send(List<String> receivers, int count) {
      for (int number = 0; number < count; number++) {
        for (String receiver : receivers) {
          object(Office.class, receiver).send(Office::take, number);
        }
      }
    }

    /** A number that is out of order spoils the count for good. */
    public void take(int number) {
      done.update(it -> it == number ? it + 1 : -1);
    }

    public void start(int count, int bytes) {
      IntStream.range(0, count).forEach(_ -> startEffect(new Errand("x".repeat(bytes))));
    }

    @Override
    protected void onEffect(EffectResult result) {
      done.update(it -> it + 1);
    }

    @ReadOnly
    public int done() {
      return done.get();
    }
  }

  @BeforeEach
  void useTheRegionWithOneHost() {
    bench.home = "c";
  }

  @Test
  void messagesForStuckReceiversFillTheHost_otherItemsPassThem_andAllArriveInOrder() {
    bench.cluster.objectBytes = 1 << 20;
    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().startsWith("office/stuck");
    send("filler", 1000, "stuck0");
    send("sender", 200, "stuck1", "stuck2");
    send("sender", 100, "sound");
    start("sender", 100, 1);
    bench.world.runFor(10_000);

    assertThat(done("sound", "sender")).containsExactly(100, 100);

    bench.cluster.network.loses =
        it -> it instanceof Call call && call.getObject().equals("office/stuck0");
    bench.world.runFor(30_000);
    assertThat(done("stuck1", "stuck2")).containsExactly(200, 200);
  }

  @Test
  void longEffectsFillTheHost_aLaterMessagePassesThem() {
    bench.cluster.objectBytes = 1 << 20;
    bench.cluster.effectThreads = _ -> () -> {};
    start("sender", 1000, 1);
    send("sender", 1, "sound");
    bench.world.runFor(5000);

    assertThat(done("sound")).containsExactly(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 100_000, 900_000})
  void inputsOfWaitingEffectsFillTheHost_anotherObjectsEffectStarts(int bytes) {
    List<Runnable> threads = new ArrayList<>();
    bench.cluster.objectBytes = 40 << 20;
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          return () -> {};
        };
    IntStream.range(0, 8).forEach(i -> start("filler" + i, 5, 900_000));
    bench.world.runFor(3000);
    assertThat(threads).as("the effects that have room").hasSizeLessThan(40);
    threads.clear();

    start("other", 1, bytes);
    bench.world.runFor(3000);
    List.copyOf(threads).forEach(Runnable::run);
    bench.world.runFor(3000);

    assertThat(done("other")).containsExactly(1);
  }

  private void send(String sender, int count, String... receivers) {
    bench.call("office/" + sender, "send", Map.of("receivers", List.of(receivers), "count", count));
  }

  private void start(String name, int count, int bytes) {
    bench.call("office/" + name, "start", Map.of("count", count, "bytes", bytes));
  }

  private List<Integer> done(String... names) {
    return Stream.of(names)
        .map(it -> bench.call("office/" + it, "done", Map.of()).asInt())
        .toList();
  }
}
