package io.tenure.system.calls;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.TestJars;
import io.tenure.system.calls.Shop.Program;
import io.tenure.system.calls.Shop.Root;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/**
 * Runs each of {@link Shop}'s programs in every kind of turn. Whatever becomes of its earlier
 * attempts, it must take effect in the end, and exactly those parties must have been charged, once
 * each, that its last attempt charged.
 */
@Order(2)
class AtomicCallsTest {
  private static final List<String> PARTIES =
      List.of("ann", "bob", "card", "cy", "desk", "gate", "invoice", "seat");

  @AutoClose private final Cluster cluster;
  private final Path jar;

  /** Its node is never harmed. */
  private final Client edge;

  AtomicCallsTest() throws IOException {
    Path folder = Clusters.emptyFolder("atomic-calls");
    jar = TestJars.write(folder.resolve("shop.jar"), Map.of(), Shop.class, Party.class);
    cluster = Clusters.startIn(folder, "--app=" + jar);
    edge = cluster.edge("c");
  }

  @BeforeEach
  void heal() {
    cluster.restartTheDead();
    cluster.awaitLeadersAtHome();
  }

  @Test
  void aTurnThrowsAfterItsCalls_nobodyIsChargedUntilAnAttemptReturns() {
    Set<Program> failing = EnumSet.range(Program.RETHROWN_FALLBACK, Program.GIVING_UP);

    together(
        purchasesOf(failing),
        purchase -> {
          purchase.begin();
          purchase.awaitMonitor();
          assertThat(purchase.actuallyCharged()).as("%s after a throw", purchase).isEmpty();

          purchase.endPatience();
          purchase.setClosed("card", false);
          purchase.setClosed("gate", false);
          if (purchase.root == Root.CLIENT) {
            assertThat(purchase.answer.join().status()).as("%s", purchase).isEqualTo(409);
          }
          if (purchase.root == Root.CLIENT || purchase.root == Root.MESSAGE) {
            purchase.send();
          }
          purchase.assertTakesEffectOnce();
        });
  }

  @Test
  void aTurnCatchesARejectionAndATimeout_neitherCallIsEverApplied() {
    together(
        purchasesOf(Set.of(Program.CAUGHT_FAILURES)),
        purchase -> {
          purchase.begin();

          purchase.assertTakesEffectOnce();
          assertThat(purchase.actuallyCharged()).containsExactly("invoice", "seat");
        });
  }

  @Test
  void aTurnTimesOutAndThenGivesUp_itsEarlierCallsAreNeverApplied() {
    together(
        lingeringPurchases(),
        purchase -> {
          purchase.endPatience();

          purchase.assertTakesEffectOnce();
          assertThat(purchase.actuallyCharged()).containsExactly("invoice");
        });
  }

  @Test
  void theRootsOwnerIsKilledHalfway_onlyTheLastAttemptCharges() {
    List<Purchase> purchases = lingeringPurchases();
    cluster.kill(cluster.region("a"));
    finish(purchases);
  }

  @Test
  void theCalleesOwnerIsKilledHalfway_onlyTheLastAttemptCharges() {
    List<Purchase> purchases = lingeringPurchases();
    cluster.kill(cluster.region("b"));
    finish(purchases);
  }

  @Test
  void theRootAndALockedCalleeMoveHalfway_onlyTheLastAttemptCharges() {
    List<Purchase> purchases = lingeringPurchases();
    together(
        purchases.stream()
            .flatMap(purchase -> Stream.of(purchase.shop, purchase.party("card")))
            .toList(),
        object -> {
          Call move = Call.of("POST", object.adminPath() + "/move").withBody("{\"home\": \"c\"}");
          Patience.await("the move of " + object).until(() -> edge.send(move).isOk());
        });
    finish(purchases);
  }

  @Test
  void theJarChangesHalfway_onlyOneEditionCharges() throws IOException {
    List<Purchase> purchases = lingeringPurchases();
    Path next = jar.resolveSibling("next.jar");
    TestJars.write(next, Map.of(), Shop.class, Party.class, SecondEdition.class);
    Files.move(next, jar, ATOMIC_MOVE);
    for (Client each : cluster.edges()) {
      Patience.await("the reload")
          .until(() -> each.insist(Name.fresh("shop").get("isSecondEdition")).value().asBoolean());
    }
    finish(purchases);
  }

  /** Each has charged three parties, and holds their locks while it waits for its gate. */
  private List<Purchase> lingeringPurchases() {
    List<Purchase> purchases = purchasesOf(Set.of(Program.LINGERING));
    together(purchases, Purchase::begin);
    together(purchases, Purchase::awaitMonitor);
    return purchases;
  }

  private static void finish(List<Purchase> purchases) {
    together(
        purchases,
        purchase -> {
          purchase.setClosed("gate", false);
          purchase.assertTakesEffectOnce();
          assertThat(purchase.chargesOf("monitor"))
              .as("%s's independent call", purchase)
              .isEqualTo(1);
        });
  }

  private List<Purchase> purchasesOf(Set<Program> programs) {
    List<Purchase> purchases = new ArrayList<>();
    for (Program program : programs) {
      Stream.of(Root.values()).forEach(root -> purchases.add(new Purchase(root, program)));
    }
    return purchases;
  }

  private static <T> void together(List<T> items, Consumer<T> action) {
    items.stream()
        .map(
            item ->
                CompletableFuture.runAsync(() -> action.accept(item), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /**
   * One program in one kind of turn, with a shop in region a and parties of its own in region b.
   */
  private final class Purchase {
    final Name shop = Name.fresh("shop");
    final Root root;
    final Program program;
    CompletableFuture<Reply> answer;

    Purchase(Root root, Program program) {
      this.root = root;
      this.program = program;
    }

    void begin() {
      for (String role : PARTIES) {
        setClosed(
            role, role.equals("gate") || (role.equals("card") && program != Program.LINGERING));
      }
      send();
    }

    void send() {
      String arguments = "{\"root\": \"%s\", \"program\": \"%s\"}".formatted(root, program);
      Call call = shop.post("begin", arguments).withKey(Keys.timed()).withHome("a");
      answer = CompletableFuture.supplyAsync(() -> edge.insist(call), Thread::startVirtualThread);
    }

    void awaitMonitor() {
      Patience.await(this + " to tell its monitor").until(() -> chargesOf("monitor") > 0);
    }

    /** The shop takes a write, although its turn is still failing. */
    void endPatience() {
      edge.insist(shop.post("endPatience", "{}").withKey(Keys.timed())).value();
    }

    void assertTakesEffectOnce() {
      assertThat(answer.join().isOk()).as("%s got %s", this, answer.join()).isTrue();
      JsonNode noted =
          Patience.await(this + " to take effect")
              .until(() -> edge.insist(shop.get("charged")).value(), JsonNode::isArray);
      assertThat(actuallyCharged())
          .as("%s", this)
          .isNotEmpty()
          .isEqualTo(noted.valueStream().map(JsonNode::asString).toList());
    }

    /** A party that was charged other than once has the count behind its name. */
    List<String> actuallyCharged() {
      List<String> charged = new ArrayList<>();
      for (String role : PARTIES) {
        long count = chargesOf(role);
        if (count != 0) {
          charged.add(count == 1 ? role : role + " " + count);
        }
      }
      return charged;
    }

    long chargesOf(String role) {
      return edge.insist(party(role).get("charges")).value().asLong();
    }

    void setClosed(String role, boolean isClosed) {
      Call call = party(role).post("setClosed", "{\"isClosed\": " + isClosed + "}");
      edge.insist(call.withKey(Keys.timed()).withHome("b")).value();
    }

    Name party(String role) {
      return new Name("party", shop.name() + "-" + role);
    }

    @Override
    public String toString() {
      return program + " by " + root;
    }
  }
}
