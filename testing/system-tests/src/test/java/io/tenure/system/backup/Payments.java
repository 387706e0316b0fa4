package io.tenure.system.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** Accounts in every region that keep paying each other by messages, some of which are refused. */
final class Payments implements AutoCloseable {
  private static final List<String> REGIONS = List.of("a", "b", "c");
  private static final int ACCOUNTS = 9;

  private final Cluster cluster;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<CompletableFuture<Void>> payers = new ArrayList<>();
  private final AtomicInteger paid = new AtomicInteger();
  private volatile boolean isFinishing;

  Payments(Cluster cluster) {
    this.cluster = cluster;
  }

  /** Returns once every account is busy. */
  void start() {
    for (int i = 0; i < ACCOUNTS; i++) {
      // This gives it its home before any message could.
      pay(i, i);
    }
    for (int i = 0; i < ACCOUNTS; i++) {
      int payer = i;
      payers.add(CompletableFuture.runAsync(() -> keepPaying(payer), threads));
    }
    Patience.await("the first payments").until(() -> paid.get() > 20 * ACCOUNTS);
  }

  private void keepPaying(int payer) {
    for (int round = 0; !isFinishing; round++) {
      pay(payer, round % ACCOUNTS);
      paid.incrementAndGet();
    }
  }

  private void pay(int payer, int payee) {
    String home = REGIONS.get(payer % REGIONS.size());
    String arguments = "{\"to\": \"%d\", \"amount\": %d}".formatted(payee, payer + 1);
    Call transfer = account(payer).post("transfer", arguments);
    cluster.edge(home).insist(transfer.withKey(Keys.timed()).withHome(home)).value();
  }

  void finish() {
    isFinishing = true;
    payers.forEach(CompletableFuture::join);
  }

  /** Nobody calls the accounts but to read them, so their outboxes have to start by themselves. */
  void assertEachArrivesOnce(Client edge) {
    Patience.await("every payment").untilAsserted(() -> assertBooksAgree(edge));
  }

  private static void assertBooksAgree(Client edge) {
    Map<Integer, JsonNode> books = new HashMap<>();
    for (int i = 0; i < ACCOUNTS; i++) {
      books.put(i, edge.insist(account(i).get("books")).value());
    }
    books.forEach(
        (payer, own) -> {
          assertThat(own.get("outOfPlace").asLong()).isZero();
          for (int payee = 0; payee < ACCOUNTS; payee++) {
            long sent = own.at("/sent/" + payee).asLong(0);
            long refused = sent / 11;
            assertThat(own.at("/refunded/" + payee).asLong(0)).isEqualTo(refused);
            assertThat(books.get(payee).at("/received/" + payer).asLong(0))
                .as("the last payment from %d to %d", payer, payee)
                .isEqualTo(sent > 0 && sent % 11 == 0 ? sent - 1 : sent);
          }
        });
    assertThat(books.values().stream().mapToLong(it -> it.get("balance").asLong()).sum()).isZero();
  }

  private static Name account(int number) {
    return new Name("account", Integer.toString(number));
  }

  @Override
  public void close() {
    isFinishing = true;
    threads.shutdownNow();
  }
}
