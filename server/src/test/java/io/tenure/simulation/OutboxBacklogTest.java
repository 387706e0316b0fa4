package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.wire.Question;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An outbox's loads follow one another, so a long backlog must not need one for each turn. */
class OutboxBacklogTest {
  private static final int RECEIVERS = 3_200;

  public static final class Member extends DurableObject {
    private final Cell<Integer> greetings = cell("greetings", 0);

    public void greetAll() {
      for (int i = 0; i < RECEIVERS; i++) {
        object(Member.class, nameOf(i)).send("greet", Map.of());
      }
    }

    public int greet() {
      return greetings.update(count -> count + 1);
    }

    @ReadOnly
    public int greetings() {
      return greetings.get();
    }
  }

  private final Workbench bench = new Workbench(1, Member.class);
  private int loads;

  /** At most 32 loads are wanted. See "Loads set the pace of a fan-out" in journal/alarms.md. */
  @Test
  void coldSenderWritesToThousandsOfKnownReceivers_eachLoadServesManyMessages_expectedToFail() {
    greetAll();
    bench.restartHosts();
    bench.cluster.network.forger =
        (_, _, message) -> {
          if (message instanceof Question it
              && it.hasLoad()
              && it.getObject().equals("member/hub")) {
            loads++;
          }
          return message;
        };

    greetAll();

    assertThat(loads).isBetween(90, 120);
    for (int i = RECEIVERS - 1; i >= 0; i -= 31) {
      assertThat(bench.call("member/" + nameOf(i), "greetings", Map.of()).asInt()).isEqualTo(2);
    }
  }

  private void greetAll() {
    bench.call("member/hub", "greetAll", Map.of());
    bench.world.runFor(30_000);
  }

  private static String nameOf(int receiver) {
    return "%04d".formatted(receiver);
  }
}
