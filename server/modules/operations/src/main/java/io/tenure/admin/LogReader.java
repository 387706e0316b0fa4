package io.tenure.admin;

import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.LogLines;
import io.tenure.wire.LogPosition;
import io.tenure.wire.LogWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers one object's log from the hosts that may have run it: those of its shard, and those that
 * the reader has asked before. So a reader misses nothing when the object fails over or moves.
 */
public final class LogReader {
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Lines in the order of their hosts' clocks.
   *
   * @param next the position after them
   * @param more whether later lines are there already
   * @param dropped whether a host has had to drop lines, perhaps this object's, since the last page
   * @param silentHosts those that have not answered. A later page has their lines if they do
   */
  public record LogPage(
      List<Line> lines, String next, boolean more, boolean dropped, Set<String> silentHosts) {}

  public record Line(Instant time, String node, String method, String text) {}

  private record Poll(
      LogPosition after,
      Set<String> silent,
      Map<String, LogLines> answers,
      CompletableFuture<LogPage> done) {}

  private final Context context;
  private final Map<Long, Poll> polls = new HashMap<>();

  LogReader(Context context) {
    this.context = context;
  }

  /** The shard is 0 for a name that has never been used. */
  void read(String object, int shard, LogPosition after, CompletableFuture<LogPage> done) {
    long id = context.random().nextLong();
    Set<String> hosts = hostsToAsk(shard, after);
    polls.put(id, new Poll(after, new TreeSet<>(hosts), new TreeMap<>(), done));
    LogWanted.Builder wanted = LogWanted.newBuilder().setId(id).setObject(object);

    for (String host : hosts) {
      context
          .outbox()
          .send(Address.admin(host), wanted.setAfter(after.getHostsOrDefault(host, 0)).build());
    }
    context.loop().after(hosts.isEmpty() ? 0 : PATIENCE_NANOS, () -> finish(id));
  }

  private Set<String> hostsToAsk(int shard, LogPosition after) {
    Set<String> hosts = new TreeSet<>();
    for (NodeInfo node : context.layout().map().getNodesList()) {
      if (after.containsHosts(node.getId())
          && node.getRolesList().contains(Role.HOST)
          && node.getState() != NodeInfo.State.REMOVED) {
        hosts.add(node.getId());
      }
    }
    context.layout().map().getGroupsList().stream()
        .filter(group -> group.getId() == shard)
        .forEach(group -> hosts.addAll(group.getHostsList()));
    return hosts;
  }

  void heard(String host, LogLines lines) {
    Poll poll = polls.get(lines.getId());
    if (poll != null && poll.silent().remove(host)) {
      poll.answers().put(host, lines);
      if (poll.silent().isEmpty()) {
        finish(lines.getId());
      }
    }
  }

  private void finish(long id) {
    Poll poll = polls.remove(id);
    if (poll != null) {
      poll.done().complete(pageOf(poll));
    }
  }

  /** If one host has more, the page ends where its answer does, so that the order is kept. */
  private static LogPage pageOf(Poll poll) {
    long end =
        poll.answers().values().stream()
            .filter(LogLines::getHasMore)
            .mapToLong(LogLines::getThrough)
            .min()
            .orElse(Long.MAX_VALUE);
    LogPosition.Builder next = poll.after().toBuilder();
    List<Line> lines = new ArrayList<>();
    poll.answers()
        .forEach(
            (host, answer) -> {
              next.putHosts(
                  host,
                  Math.min(answer.getThrough(), Math.max(end, next.getHostsOrDefault(host, 0))));
              answer.getLinesList().stream()
                  .filter(line -> line.getNumber() <= end)
                  .forEach(line -> lines.add(lineOf(host, line)));
            });
    lines.sort(Comparator.comparing(Line::time));
    return new LogPage(
        lines,
        Base64.getUrlEncoder().withoutPadding().encodeToString(next.build().toByteArray()),
        end < Long.MAX_VALUE,
        poll.answers().values().stream().anyMatch(LogLines::getHasDropped),
        poll.silent());
  }

  private static Line lineOf(String host, LogLines.Line line) {
    Instant time = Instant.EPOCH.plus(line.getNumber(), ChronoUnit.MICROS);
    return new Line(time, host, line.getMethod(), line.getText());
  }
}
