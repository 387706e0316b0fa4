package io.tenure.torture.load;

import io.tenure.testkit.Keys;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.JsonNode;

/**
 * Moves money between accounts in all regions, by messages. In the end none may have been made or
 * lost, and each pair's payments must have arrived in order, or come back if they were refused.
 */
final class Transfers implements SelfChecking {
  private static final int REFUSED_EVERY = 11;

  private record Habit(int payers, int longestRestMillis) {}

  /** In each region one account is mostly dormant. The other is busy. */
  private static final List<Habit> HABITS = List.of(new Habit(3, 20), new Habit(1, 7_000));

  private record Pair(String from, String to) {}

  private final Caller caller;
  private final String prefix;
  private final List<String> accounts = new ArrayList<>();
  private final Map<Pair, Long> acknowledged = new ConcurrentHashMap<>();
  private final Map<Pair, Long> attempted = new ConcurrentHashMap<>();

  Transfers(Caller caller, String prefix) {
    this.caller = caller;
    this.prefix = prefix;
  }

  @Override
  public void start(Crew crew, List<Edge> edges, SplittableRandom random) {
    List<Runnable> payers = new ArrayList<>();
    for (Edge home : edges) {
      for (Habit habit : HABITS) {
        String label = prefix + "-" + home.id() + "-" + habit.longestRestMillis;
        // Every third account has a generated name, which hosts have to route to as well.
        String account = accounts.size() % 3 == 0 ? caller.generateName(home, label) : label;
        accounts.add(account);
        // This gives the account its home before another account's message does.
        transfer(home, new Pair(account, account), 1);
        for (int payer = 0; payer < habit.payers; payer++) {
          SplittableRandom dice = random.split();
          payers.add(
              () -> {
                while (crew.rest(dice.nextInt(habit.longestRestMillis))) {
                  String to = accounts.get(dice.nextInt(accounts.size()));
                  transfer(home, new Pair(account, to), dice.nextInt(1, 1000));
                }
              });
        }
      }
    }
    payers.forEach(crew::start);
  }

  private void transfer(Edge edge, Pair pair, int amount) {
    var arguments = Json.object().put("to", pair.to).put("amount", amount);
    Request request = Request.of(nameOf(pair.from), "transfer", arguments).withKey(Keys.timed());
    attempted.merge(pair, 1L, Long::sum);
    if (caller.peek(edge, request, CALL_TIMEOUT) != null) {
      acknowledged.merge(pair, 1L, Long::sum);
    }
  }

  @Override
  public void audit(List<Edge> edges) {
    List<String> complaints = SelfChecking.awaitNone(() -> complaintsAbout(readBooks(edges)));
    long count = acknowledged.values().stream().mapToLong(Long::longValue).sum();
    String claim = "%d transfers conserved money, and arrived once and in order".formatted(count);
    caller
        .recorder()
        .observe(Promise.MESSAGES, count > 0 && complaints.isEmpty(), claim + " " + complaints);
  }

  private Map<String, JsonNode> readBooks(List<Edge> edges) {
    Map<String, JsonNode> books = new TreeMap<>();
    for (String account : accounts) {
      Request request = Request.of(nameOf(account), "books", Json.object()).byQuorum();
      books.put(account, caller.peekThroughAny(edges, request, CALL_TIMEOUT));
    }
    return books;
  }

  private List<String> complaintsAbout(Map<String, JsonNode> books) {
    List<String> complaints = new ArrayList<>();
    books.forEach(
        (account, its) -> {
          if (its == null) {
            complaints.add(account + " cannot be read");
          } else if (its.path("outOfPlace").asLong() != 0) {
            complaints.add(account + " got payments twice or out of order");
          }
        });
    if (books.containsValue(null)) {
      return complaints;
    }
    long sum = books.values().stream().mapToLong(it -> it.path("balance").asLong()).sum();
    if (sum != 0) {
      complaints.add("the balances add up to " + sum);
    }
    for (String from : accounts) {
      for (String to : accounts) {
        var pair = new Pair(from, to);
        long sent = books.get(from).path("sent").path(to).asLong(0);
        long refunded = books.get(from).path("refunded").path(to).asLong(0);
        long received = books.get(to).path("received").path(from).asLong(0);
        long lastTaken = sent > 0 && sent % REFUSED_EVERY == 0 ? sent - 1 : sent;
        if (sent < acknowledged.getOrDefault(pair, 0L)
            || sent > attempted.getOrDefault(pair, 0L)
            || received != lastTaken
            || refunded != sent / REFUSED_EVERY) {
          complaints.add(
              "%s: %d sent, %d refunded, and %d the last taken"
                  .formatted(pair, sent, refunded, received));
        }
      }
    }
    return complaints;
  }

  private static Name nameOf(String account) {
    return new Name("account", account);
  }
}
