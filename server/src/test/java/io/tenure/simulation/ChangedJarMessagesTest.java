package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Undelivered;
import io.tenure.runtime.Application;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message is made by one jar, and arrives at a host that has another. */
@SuppressWarnings("SameNameButDifferent") // Both jars have the same types.
class ChangedJarMessagesTest {
  public abstract static class Noting extends DurableObject {
    private final Cell<String> notes = cell("notes", "");

    public void note(String text) {
      notes.set(notes.get() + text + ";");
    }

    @ReadOnly
    public String notes() {
      return notes.get();
    }
  }

  static final class OldJar {
    record Line(String id) {}

    enum Speed {
      SLOW
    }

    public static class Shop extends Noting {
      public void order(String how) {
        ObjectRef<Depot> depot = object(Depot.class, "x");
        switch (how) {
          case "message" -> depot.send(Depot::ship, new Line("a"));
          case "call" -> depot.call(Depot::ship, new Line("a"));
          default -> throw new IllegalArgumentException(how);
        }
        depot.send(Depot::note, "next");
      }
    }

    public static final class Depot extends Noting {
      private final Cell<Line> last = cell("last", Line.class);

      public void ship(Line line) {
        note(line.toString());
      }

      public Line quote(Line line) {
        note(line.toString());
        return line;
      }

      public Line sample() {
        return new Line("a");
      }

      public void hurry(Speed speed) {}

      public Line recall() {
        return last.update(line -> new Line(line.id()));
      }
    }

    public static final class Agent extends Noting {
      public void relay(String method) {
        ObjectRef<Depot> depot = object(Depot.class, "x");
        boolean quotes = method.equals("quote");
        note((quotes ? depot.call(Depot::quote, new Line("a")) : depot.call(Depot::sample)).id());
      }
    }

    private OldJar() {}
  }

  static final class NewJar {
    record Line(String id, String note, int count, Optional<String> gift) {}

    enum Speed {
      SLOW,
      FAST
    }

    record Offer(String id) {
      static volatile boolean hasExpired;

      Offer {
        if (hasExpired) {
          throw new IllegalArgumentException("the offer has expired");
        }
      }
    }

    private static final Line LINE = new Line("a", "fragile", 2, Optional.empty());

    public static class Shop extends Noting {
      public void order(String how) {
        ObjectRef<Depot> depot = object(Depot.class, "x");
        switch (how) {
          case "member" -> depot.send(Depot::ship, LINE);
          case "member by name" -> object("depot", "x").send("ship", Map.of("line", LINE));
          case "constant" -> depot.send(Depot::hurry, Speed.FAST);
          case "expires" -> {
            depot.send(Depot::consider, new Offer("a"));
            Offer.hasExpired = true;
          }
          case "method" -> depot.send(Depot::wrap);
          case "stored value" -> depot.send(Depot::recall);
          case "too few members" -> depot.send("ship", Map.of("line", Map.of("id", "a")));
          case "null" -> depot.send("ship", Collections.singletonMap("line", null));
          case "misspelt" -> depot.send("shop", Map.of());
          default -> object(Agent.class, "x").send(Agent::relay, how);
        }
        depot.send(Depot::note, "next");
      }

      public String callWithTooFewMembers() {
        try {
          return object("depot", "x").call("quote", Map.of("line", Map.of("id", "a"))).toString();
        } catch (CallFailed failure) {
          return failure.code();
        }
      }
    }

    public static final class CarefulShop extends Shop {
      @Override
      protected void onUndelivered(Undelivered message) {
        note(message.argument("line", Line.class).note() + " " + message.failure().code());
      }
    }

    public static final class Depot extends Noting {
      private final Cell<Line> last = cell("last", Line.class);

      public void ship(Line line) {
        note(line.toString());
      }

      public Line quote(Line line) {
        note(line.toString());
        return line;
      }

      public Line sample() {
        return LINE;
      }

      public void hurry(Speed speed) {
        note(speed.name());
      }

      public void consider(Offer offer) {
        note(offer.id());
      }

      public void wrap() {
        note("wrapped");
      }

      public void store() {
        last.set(LINE);
      }

      public Line recall() {
        note(last.get().note());
        return last.get();
      }
    }

    public static final class Agent extends Noting {
      public void relay(String method) {
        ObjectRef<Depot> depot = object(Depot.class, "x");
        note(
            switch (method) {
              case "quote" -> depot.call(Depot::quote, LINE).id();
              case "recall" -> depot.call(Depot::recall).id();
              default -> depot.call(Depot::sample).id();
            });
      }
    }

    private NewJar() {}
  }

  private final Application oldJar =
      Application.of(OldJar.Shop.class, OldJar.Depot.class, OldJar.Agent.class);
  private final Workbench bench =
      new Workbench(
          1, NewJar.Shop.class, NewJar.CarefulShop.class, NewJar.Depot.class, NewJar.Agent.class);

  /** The types that are not served by the new jar. */
  private final Map<String, Application> jars = new HashMap<>();

  ChangedJarMessagesTest() {
    bench.cluster.otherTypes = type -> jars.getOrDefault(type, bench.types).type(type);
  }

  @ParameterizedTest
  @ValueSource(strings = {"message", "call"})
  void sendersJarLacksMembers_theyAreReadAsInAStoredValue(String how) {
    jars.put("shop", oldJar);
    order("shop/x", how);

    assertThat(notesOf("depot/x"))
        .isEqualTo("Line[id=a, note=null, count=0, gift=Optional.empty];next;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"member", "member by name", "constant", "method", "stored value"})
  void receiversJarIsTooOld_theMessageWaitsAndIsThenAppliedOnceAndInOrder(String how) {
    bench.call("depot/x", "store", Map.of());
    changeJar("depot", oldJar);
    order("shop/x", how);
    assertThat(notesOf("depot/x")).isEmpty();

    changeJar("depot", bench.types);
    assertThat(notesOf("depot/x")).matches("[^;]*(fragile|FAST|wrapped)[^;]*;next;");
  }

  @Test
  void receiversJarLacksTheType_theMessageWaits() {
    jars.put("agent", Application.of(Dialer.class));
    order("shop/x", "sample");

    changeJar("agent", bench.types);
    assertThat(notesOf("agent/x")).isEqualTo("a;");
  }

  @Test
  void messageMakesACallThatTheCalleesJarRefuses_itWaits() {
    jars.put("depot", oldJar);
    order("shop/x", "quote");

    changeJar("depot", bench.types);
    assertThat(notesOf("agent/x")).isEqualTo("a;");
    assertThat(notesOf("depot/x")).containsOnlyOnce("fragile");
  }

  @Test
  void messageMakesACallWhoseResultIsTooNew_itWaits() {
    jars.put("agent", oldJar);
    order("shop/x", "sample");

    changeJar("agent", bench.types);
    assertThat(notesOf("agent/x")).isEqualTo("a;");
  }

  @Test
  void messageCallsAnObjectThatCannotReadItsState_itWaits() {
    bench.call("depot/x", "store", Map.of());
    changeJar("depot", oldJar);
    order("shop/x", "recall");

    changeJar("depot", bench.types);
    assertThat(notesOf("agent/x")).isEqualTo("a;");
  }

  @Test
  void messageRepeatsItsCallWithAnAddedMember_itTakesEffect() {
    jars.put("agent", oldJar);
    order("shop/x", "quote");

    changeJar("agent", bench.types);
    assertThat(notesOf("depot/x")).containsOnlyOnce("Line");
    assertThat(notesOf("agent/x")).isEqualTo("a;");
  }

  @Test
  void senderHasTheHook_theMessageComesBackWithoutWaiting() {
    jars.put("depot", oldJar);
    order("careful-shop/x", "member");

    assertThat(notesOf("careful-shop/x")).isEqualTo("fragile bad_request;");
    assertThat(notesOf("depot/x")).isEqualTo("next;");
  }

  @ParameterizedTest
  @ValueSource(strings = {"too few members", "null", "misspelt"})
  void messageDoesNotFitItsOwnJar_itFailsWithoutWaiting(String how) {
    order("shop/x", how);

    assertThat(notesOf("depot/x")).isEqualTo("next;");
  }

  @Test
  void argumentsOwnConstructorRefusesItOnArrival_laterMessagesDoNotWait() {
    NewJar.Offer.hasExpired = false;
    order("shop/x", "expires");

    assertThat(notesOf("depot/x")).isEqualTo("next;");
  }

  @Test
  void callByNameLeavesOutAMember_itIsRefused() {
    assertThat(bench.call("shop/x", "callWithTooFewMembers", Map.of()).asString())
        .isEqualTo("bad_request");
  }

  @Test
  void noJarEverFits_laterMessagesGoOnAfterADay() {
    jars.put("depot", oldJar);
    order("shop/x", "member");

    long dayMillis = Duration.ofDays(1).toMillis();
    bench.cluster.network.nodes.values().forEach(node -> node.setWallError(dayMillis));
    bench.world.runFor(60_000);
    assertThat(notesOf("depot/x")).isEqualTo("next;");
  }

  private void order(String shop, String how) {
    bench.call(shop, "order", Map.of("how", how));
    bench.world.runFor(20_000);
  }

  /** A released instance stands for the restart with which a jar changes. */
  private void changeJar(String type, Application jar) {
    jars.put(type, jar);
    bench.cluster.objectBytes = 0;
    bench.world.runFor(5_000);
    bench.cluster.objectBytes = SimCluster.PLENTY_OF_BYTES;
    bench.world.runFor(30_000);
  }

  private String notesOf(String object) {
    return bench.call(object, "notes", Map.of()).asString();
  }
}
