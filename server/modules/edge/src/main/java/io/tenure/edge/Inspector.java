package io.tenure.edge;

import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Homes;
import io.tenure.wire.Address;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;
import io.tenure.wire.Strikes;
import io.tenure.wire.WhoLeads;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Answers an operator's questions from the replicas themselves, and activates nothing. */
public final class Inspector {
  private static final long OBJECT_WAIT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long LEADER_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** For a name with no home, everything is null and the epoch is 0. */
  public record ObjectInfo(String owner, long epoch, String home, Integer shard, Harm harm) {}

  /** What is held against an object that has ever endangered a host. */
  public record Harm(int strikes, String reason, long quarantineSeconds) {}

  /** The leader is null if no replica claims to be it. */
  public record ShardInfo(
      int id,
      String kind,
      String home,
      String leader,
      List<String> replicas,
      List<String> learners,
      List<String> hosts) {}

  /** What each replica has said, by group and then by node. */
  private record Poll(
      List<Group> groups,
      Map<Integer, Map<String, Leader>> said,
      Set<Integer> undecided,
      CompletableFuture<List<ShardInfo>> done) {}

  private final Context context;
  private final GroupClient groupClient;
  private final Homes homes;
  private final List<Poll> polls = new ArrayList<>();

  Inspector(Context context, GroupClient groupClient, Homes homes) {
    this.context = context;
    this.groupClient = groupClient;
    this.homes = homes;
  }

  public CompletableFuture<ObjectInfo> object(String object) {
    var done = new CompletableFuture<ObjectInfo>();
    BooleanSupplier wanted = () -> !done.isDone();
    context
        .loop()
        .after(OBJECT_WAIT_NANOS, () -> done.completeExceptionally(new TimeoutException()));
    if (context.layout().canServe()) {
      homes.find(
          object,
          wanted,
          shard -> {
            if (shard != 0) {
              describe(object, shard, done);
            } else {
              homes.confirm(object, wanted, confirmed -> describe(object, confirmed, done));
            }
          });
    }
    return done;
  }

  private void describe(String object, int shard, CompletableFuture<ObjectInfo> done) {
    if (shard == 0) {
      done.complete(new ObjectInfo(null, 0, null, null, null));
      return;
    }
    groupClient.askWhereItIs(
        shard,
        Question.newBuilder().setObject(object).setDescribe(Question.Plain.getDefaultInstance()),
        () -> !done.isDone(),
        (answer, answeredBy) -> {
          ClaimResult held = answer.getDescription();
          if (held.getLease().getMovedTo() != 0) {
            describe(object, held.getLease().getMovedTo(), done);
            return;
          }
          String owner = held.getHolder().isEmpty() ? null : held.getHolder();
          String home = context.layout().homeRegionOf(answeredBy);
          done.complete(
              new ObjectInfo(owner, held.getLease().getEpoch(), home, answeredBy, harmIn(held)));
        });
  }

  private static Harm harmIn(ClaimResult held) {
    Strikes strikes = held.getLease().getStrikes();
    long passedMillis = Math.max(0, held.getKeyClockMillis() - strikes.getLastMillis());
    long leftSeconds = Math.ceilDiv(Math.max(0, strikes.getTermMillis() - passedMillis), 1000);
    return strikes.getCount() == 0
        ? null
        : new Harm(strikes.getCount(), strikes.getReason(), leftSeconds);
  }

  public CompletableFuture<List<ShardInfo>> shards() {
    List<Group> groups =
        context.layout().map().getGroupsList().stream()
            .filter(group -> group.getKind() != Group.Kind.MAP)
            .toList();
    var poll = new Poll(groups, new HashMap<>(), new HashSet<>(), new CompletableFuture<>());
    polls.add(poll);
    for (Group group : groups) {
      poll.said().put(group.getId(), new HashMap<>());
      poll.undecided().add(group.getId());
      for (String member : group.getMembersList()) {
        context
            .outbox()
            .send(Address.replica(member, group.getId()), WhoLeads.getDefaultInstance());
      }
    }
    context.loop().after(LEADER_WAIT_NANOS, () -> finish(poll));
    return poll.done();
  }

  void heard(String node, Leader leader) {
    for (Poll poll : List.copyOf(polls)) {
      Map<String, Leader> said = poll.said().get(leader.getGroup());
      if (said == null) {
        continue;
      }
      said.put(node, leader);
      if (said.size() > 1 && leaderIn(said) != null) {
        poll.undecided().remove(leader.getGroup());
      } else {
        poll.undecided().add(leader.getGroup());
      }
      if (poll.undecided().isEmpty()) {
        finish(poll);
      }
    }
  }

  private void finish(Poll poll) {
    polls.remove(poll);
    poll.done()
        .complete(poll.groups().stream().map(g -> info(g, poll.said().get(g.getId()))).toList());
  }

  private static ShardInfo info(Group group, Map<String, Leader> said) {
    return new ShardInfo(
        group.getId(),
        group.getKind().name().toLowerCase(Locale.ROOT),
        group.getHome(),
        leaderIn(said),
        group.getMembersList(),
        group.getLearnersList(),
        group.getHostsList());
  }

  /** A follower may name a leader that is dead, so only a replica's word for itself counts. */
  private static String leaderIn(Map<String, Leader> said) {
    long term = said.values().stream().mapToLong(Leader::getTerm).max().orElse(0);
    return said.entrySet().stream()
        .filter(e -> e.getValue().getTerm() == term && e.getValue().getNode().equals(e.getKey()))
        .map(Map.Entry::getKey)
        .findAny()
        .orElse(null);
  }
}
