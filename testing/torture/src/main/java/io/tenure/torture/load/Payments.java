package io.tenure.torture.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Patience;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/**
 * Has objects charge an outside service by effects, and plays that service. It must hear of every
 * payment that was committed, always under the same key, and of no other. Each object must get each
 * payment's receipt exactly once.
 */
final class Payments implements SelfChecking {
  /** Every tenth payment takes longer than a turn may, so that faults catch some in flight. */
  private static final Duration SLOW = Duration.ofSeconds(7);

  private record Charge(String payer, long number, String key) {}

  private final Caller caller;
  private final String prefix;
  private final Map<String, AtomicInteger> acknowledged = new ConcurrentHashMap<>();
  private final Set<Charge> charges = ConcurrentHashMap.newKeySet();
  private final AtomicInteger requests = new AtomicInteger();
  private final HttpServer service;

  Payments(Caller caller, String prefix) {
    this.caller = caller;
    this.prefix = prefix;
    try {
      service = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void start(Crew crew, List<Edge> edges, SplittableRandom random) {
    service.createContext("/", this::serve);
    service.setExecutor(Thread::startVirtualThread);
    // The server's own thread inherits this one's being a daemon, and so cannot outlive a failed
    // run.
    Thread.startVirtualThread(service::start);
    String url = "http://127.0.0.1:" + service.getAddress().getPort();
    for (Edge home : edges) {
      String payer = prefix + "-" + home.id();
      acknowledged.put(payer, new AtomicInteger());
      Request pay = Request.of(nameOf(payer), "pay", Json.object().put("service", url));
      SplittableRandom dice = random.split();
      crew.start(
          () -> {
            while (crew.rest(dice.nextInt(1000))) {
              if (caller.peek(home, pay.withKey(Keys.timed()), CALL_TIMEOUT) != null) {
                acknowledged.get(payer).incrementAndGet();
              }
            }
          });
    }
  }

  /** The path is payer, number, key and epoch. Now and then a first request for a payment fails. */
  private void serve(HttpExchange exchange) throws IOException {
    try (exchange) {
      String[] path = exchange.getRequestURI().getPath().substring(1).split("/", -1);
      var charge = new Charge(path[0], Long.parseLong(path[1]), path[2]);
      requests.incrementAndGet();
      boolean isFirst = charges.add(charge);
      if (isFirst && charge.number % 10 == 0) {
        Patience.letPass(SLOW);
      }
      byte[] receipt = receiptFor(charge.key).getBytes(UTF_8);
      exchange.sendResponseHeaders(isFirst && charge.number % 13 == 0 ? 500 : 200, receipt.length);
      exchange.getResponseBody().write(receipt);
    }
  }

  @Override
  public void audit(List<Edge> edges) {
    List<String> complaints =
        SelfChecking.awaitNone(
            () ->
                acknowledged.keySet().stream()
                    .flatMap(it -> complaintsAbout(it, edges).stream())
                    .toList());
    service.stop(0);
    String claim =
        "%d payments, in %d requests, kept their keys and were reported once"
            .formatted(charges.size(), requests.get());
    caller
        .recorder()
        .observe(
            Promise.EFFECTS, !charges.isEmpty() && complaints.isEmpty(), claim + " " + complaints);
  }

  private List<String> complaintsAbout(String payer, List<Edge> edges) {
    Request request = Request.of(nameOf(payer), "payments", Json.object()).byQuorum();
    JsonNode payments = caller.peekThroughAny(edges, request, CALL_TIMEOUT);
    if (payments == null || payments.size() < acknowledged.get(payer).get()) {
      return List.of(payer + (payments == null ? " cannot be read" : " has lost payments"));
    }
    List<String> complaints = new ArrayList<>();
    for (var payment : payments.properties()) {
      if (payment.getValue().path("reports").asInt() != 1
          || !payment.getValue().path("receipt").asString().equals(receiptFor(payment.getKey()))) {
        complaints.add(payer + " has " + payment);
      }
    }
    for (Charge charge : charges) {
      if (charge.payer.equals(payer)
          && payments.path(charge.key).path("number").asLong(0) != charge.number) {
        complaints.add(charge + " was never committed");
      }
    }
    return complaints;
  }

  private static String receiptFor(String key) {
    return "receipt for " + key;
  }

  private static Name nameOf(String payer) {
    return new Name("payer", payer);
  }
}
