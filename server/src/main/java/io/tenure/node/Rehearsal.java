package io.tenure.node;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/**
 * Runs the paths of a call and of a failover, so that the JVM loads and compiles them before real
 * calls depend on that. Clients inside this process call a {@link RehearsalCluster}, over HTTP and
 * WebSockets, and now and then a host crashes under them.
 *
 * <p>It calls none of the application's code, writes no file, and sends nothing to another process.
 * One thread at a time may use it.
 */
final class Rehearsal implements AutoCloseable {
  /** The optimising compiler takes a method up after 5,000 calls, and most have had those then. */
  static final int ROUNDS = 300;

  private static final int CLIENTS = 64;
  private static final int WEB_SOCKETS = 24;
  private static final int PAYERS = 3;
  static final int ROUNDS_PER_CRASH = 25;

  /** The names that are in use drift, so that each round has a few new ones. */
  private static final int NAMES_IN_USE = 400;

  private static final int NEW_NAMES_PER_ROUND = 2;

  private final RehearsalCluster cluster = new RehearsalCluster();
  private final List<RehearsalClient> clients = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom();
  private int round;

  /** Has each client make one call, and throws unless all succeed. */
  void playRound() throws IOException, InterruptedException, ExecutionException, TimeoutException {
    if (round++ == 0) {
      connect(cluster.start(CLIENTS));
    }
    boolean crashes = round % ROUNDS_PER_CRASH == 0;
    for (int i = 0; i < CLIENTS; i++) {
      // A transaction that meets a crash, or another transaction, mostly waits for timers.
      if (i >= CLIENTS - PAYERS && !crashes && round % ROUNDS_PER_CRASH < ROUNDS_PER_CRASH - 5) {
        String pair = i + "-" + round / ROUNDS_PER_CRASH;
        clients.get(i).send("payer-" + pair, "pay", "{\"to\":\"payee-" + pair + "\"}", newKey());
      } else {
        call(clients.get(i));
      }
    }
    if (crashes) {
      cluster.crashHost();
    }
    for (RehearsalClient client : clients) {
      client.awaitResult();
    }
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    for (RehearsalClient client : clients) {
      client.close();
    }
  }

  private void connect(InetSocketAddress edge) throws IOException {
    while (clients.size() < CLIENTS) {
      clients.add(new RehearsalClient(edge));
    }
    for (int i = 0; i < WEB_SOCKETS; i++) {
      // Two clients share each room, and the first write makes it one that can be subscribed to.
      String room = "room-" + i / 2;
      clients.get(i).send(room, "add", "{\"by\":1}", newKey());
      clients.get(i).awaitResult();
      clients.get(i).openWebSocket(room);
    }
  }

  private void call(RehearsalClient client) throws IOException {
    String name = "name-" + (round * NEW_NAMES_PER_ROUND + random.nextInt(NAMES_IN_USE));
    String text = '"' + "x".repeat(random.nextInt(1, 200)) + '"';
    switch (random.nextInt(10)) {
      case 0, 1, 2 -> client.send(name, "add", "{\"by\":1}", newKey());
      case 3, 4 -> client.send(name, "post", "{\"text\":" + text + "}", newKey());
      case 5 -> {
        String entry = "{\"id\":\"" + random.nextInt(4) + "\",\"value\":{\"a\":" + text + "}}";
        client.send(name, "put", entry, newKey());
      }
      case 6 -> client.send(name, "last", "{\"limit\":4}", "");
      case 7 -> client.send(name, "all", "{}", "");
      default -> client.send(name, "get", "{}", "");
    }
  }

  /** A UUIDv7. Some are a second old, as the keys of resent calls are, and must be looked up. */
  private String newKey() {
    long millis = System.currentTimeMillis() - (random.nextInt(8) == 0 ? 1000 : 0);
    return new UUID(millis << 16 | 0x7000, Long.MIN_VALUE | random.nextLong() >>> 2).toString();
  }
}
