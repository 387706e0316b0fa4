package io.tenure.schedules.clients;

import io.tenure.schedules.cluster.AdminClient.Response;
import io.tenure.schedules.cluster.Cluster;
import io.tenure.schedules.cluster.Node;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.trace.Trace;
import io.tenure.schedules.trace.Violation;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Clients that each draw numbers from {@link Ticket} objects of their own, and repeat every call
 * under its key until it is answered. So each answer must be the number after the last. A lost
 * write, a second copy, a used name that looks new, or a forgotten key all give another number.
 */
public final class TicketClients {
  private static final int CLIENTS = 6;
  private static final int TICKETS_EACH = 12;
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final Pattern GENERATED = Pattern.compile("~[\\w-]+");

  private final Cluster cluster;
  private final Trace trace;
  private final RandomGenerator random;

  /** By client, how often it has been through all its objects. */
  private final int[] passes = new int[CLIENTS];

  public TicketClients(Cluster cluster, Trace trace, RandomGenerator random) {
    this.cluster = cluster;
    this.trace = trace;
    this.random = random;
  }

  /** Writes the application into the folder. */
  public static Path writeJar(Path folder) {
    Path jar = folder.resolve("tickets.jar");
    String file = Ticket.class.getName().replace('.', '/') + ".class";
    try (var out = new JarOutputStream(Files.newOutputStream(jar));
        InputStream type = ClassLoader.getSystemResourceAsStream(file)) {
      out.putNextEntry(new JarEntry(file));
      type.transferTo(out);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return jar;
  }

  public void start() {
    IntStream.range(0, CLIENTS)
        .forEach(client -> Scheduler.currentProcess().start("client", () -> keepCalling(client)));
  }

  /** For a cluster at rest. Blocks until every object has answered a call that began after now. */
  public void awaitEveryObject() {
    int[] before = passes.clone();
    long sinceNanos = Clock.nowNanos();
    while (!trace.isSafetyBroken()
        && IntStream.range(0, CLIENTS).anyMatch(client -> passes[client] < before[client] + 2)) {
      if (Clock.nowNanos() - sinceNanos > LIMIT.toNanos()) {
        trace.violation(Violation.NO_CONVERGENCE, "the clients", "some object does not answer");
        return;
      }
      Scheduler.sleep(PAUSE);
    }
  }

  /**
   * For a cluster at rest. Edges whose hints all lead to a share's old shard agree with each other,
   * and nobody sees that the new shard lacks their writes. An edge without hints follows the map.
   */
  public void awaitEveryObjectByFreshRoutes() {
    for (Node edge : cluster.nodes(Node::isEdge)) {
      trace.fault("%s restarts, to forget its routes", edge);
      cluster.kill(edge);
      Scheduler.sleep(PAUSE);
      cluster.start(edge);
    }
    awaitEveryObject();
  }

  private void keepCalling(int client) {
    List<String> names = new ArrayList<>();
    for (int i = 0; i < TICKETS_EACH; i++) {
      names.add(client + "-" + i + (i % 2 == 0 ? "" : generatedName()));
    }
    while (!trace.isSafetyBroken()) {
      int number = passes[client] + 1;
      for (String name : names) {
        if (number > 1 && random.nextInt(4) == 0) {
          draw(name, random.nextInt(1, number));
        }
        draw(name, number);
        Scheduler.sleep(PAUSE);
      }
      passes[client]++;
    }
  }

  private String generatedName() {
    return GENERATED.matcher(insist("/v1/names", "")).results().findFirst().orElseThrow().group();
  }

  private void draw(String name, int number) {
    String answer =
        insist("/v1/objects/ticket/" + name + "/next", "Idempotency-Key: k" + number + "\r\n");
    if (!answer.equals(Integer.toString(number))) {
      trace.violation(
          Violation.WRONG_ANSWER, "ticket " + name, "call %d got %s".formatted(number, answer));
    }
  }

  private String insist(String path, String headers) {
    List<Node> edges = cluster.nodes(Node::isEdge);
    while (true) {
      Node edge = edges.get(random.nextInt(edges.size()));
      Response response = cluster.adminOf(edge).request("POST", path, headers);
      if (!response.isUndecided() && response.status() != 429) {
        return response.body();
      }
      Scheduler.sleep(PAUSE);
    }
  }
}
