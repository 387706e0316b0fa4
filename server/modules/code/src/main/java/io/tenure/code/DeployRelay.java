package io.tenure.code;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.CodeReply;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.DeployReport;
import io.tenure.wire.Generations;
import io.tenure.wire.Group;
import io.tenure.wire.Leader;
import io.tenure.wire.MarkStatus;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.Role;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.StoredWork;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * An edge's part in a deploy. Before the registry changes, it {@linkplain #check checks} that hosts
 * can load the code. Afterwards it {@linkplain #settle settles} the deployment: it sees to it that
 * every shard has its mark, and waits until no host can be unaware of that.
 *
 * <p>It keeps nothing from one request to the next, and either may be repeated at any edge.
 */
public final class DeployRelay implements Receiver {
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();
  private static final long SILENCE_NANOS = Duration.ofMillis(1500).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(8).toNanos();

  private final Context context;
  private final GroupClient asker;
  private final BiFunction<Context, GroupClient, CompletableFuture<StoredWork>> storedTypes;
  private final Map<Long, BiConsumer<String, CodeReply>> awaitingReplies = new HashMap<>();
  private long lastId;

  /** {@code storedTypes} finds the types that have objects, or fails in bounded time. */
  public DeployRelay(
      Context context,
      BiFunction<Context, GroupClient, CompletableFuture<StoredWork>> storedTypes) {
    this.storedTypes = storedTypes;
    this.context = context;
    this.asker = new GroupClient(context);
    this.lastId = context.firstId();
  }

  /**
   * Has every host load the bundles, and finds the types that have stored objects. Any thread may
   * call it.
   */
  public CompletableFuture<DeployReport> check(List<SignedBundle> bundles) {
    return start(job -> job.check(bundles));
  }

  /**
   * Unless the report has an obstacle, no later call runs an earlier deployment. Any thread may
   * call it.
   */
  public CompletableFuture<DeployReport> settle(long deployment) {
    return start(job -> job.settle(deployment));
  }

  private CompletableFuture<DeployReport> start(Consumer<Job> work) {
    var job = new Job();
    context.loop().execute(() -> job.begin(() -> work.accept(job)));
    return job.result;
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case CodeReply reply ->
          awaitingReplies.getOrDefault(reply.getId(), (_, _) -> {}).accept(from.node(), reply);
      case Answer answer -> asker.answered(answer);
      case Leader leader -> asker.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    asker.linkLost(node);
  }

  /** One request of the command. */
  private final class Job {
    final CompletableFuture<DeployReport> result = new CompletableFuture<>();
    private final DeployReport.Builder report = DeployReport.newBuilder();
    private final Set<Integer> awaitedShards = new TreeSet<>();
    private boolean isListing;
    private long deadlineNanos;
    private int longestTenancyMillis;

    /** A shard that is missing from a confirmed map is younger than this request. */
    void begin(Runnable withCurrentMap) {
      deadlineNanos = context.nanoTime() + PATIENCE_NANOS;
      tick();
      ask(
          Layout.MAP_GROUP,
          Question.newBuilder().setConfirmMap(Question.Plain.getDefaultInstance()),
          answer -> awaitMap(answer.getMapVersion(), withCurrentMap));
    }

    private void tick() {
      asker.tick();
      if (!isListing && context.nanoTime() - deadlineNanos > 0) {
        giveUp(
            awaitedShards.isEmpty()
                ? "no coordinator answers"
                : "the shards %s do not answer, or no host can reach them"
                    .formatted(awaitedShards));
      }
      soon(this::tick);
    }

    private void soon(Runnable task) {
      if (!result.isDone()) {
        context.loop().after(TICK_NANOS, task);
      }
    }

    private void awaitMap(long version, Runnable then) {
      Layout layout = context.layout();
      if (layout.map().getVersion() < version) {
        soon(() -> awaitMap(version, then));
      } else if (version == 0 || !layout.canServe() || Generations.awaitsRestore(layout.map())) {
        giveUp("the cluster does not serve yet");
      } else {
        layout.groups(Group.Kind.SHARD).forEach(shard -> awaitedShards.add(shard.getId()));
        then.run();
      }
    }

    void check(List<SignedBundle> bundles) {
      report.setCluster(context.layout().map().getCluster());
      passOverUnfoundedShards();
      askHosts(
          allHosts(),
          CodeRequest.newBuilder().addAllBundles(bundles),
          () -> List.copyOf(awaitedShards).forEach(this::survey));
    }

    /** Such a shard has no objects, and may have no leader until it is repaired. */
    private void passOverUnfoundedShards() {
      awaitedShards.removeIf(shard -> !context.layout().group(shard).getFounded());
    }

    private void survey(int shard) {
      readMark(
          shard,
          mark -> {
            report.setHighestMark(Math.max(report.getHighestMark(), mark.getDeploymentMark()));
            if (awaitedShards.remove(shard) && awaitedShards.isEmpty()) {
              listTypes();
            }
          });
    }

    private void listTypes() {
      isListing = true;
      var _ =
          storedTypes
              .apply(context, asker)
              .whenComplete(
                  (stored, failure) -> {
                    if (failure == null) {
                      result.complete(report.setStored(stored).build());
                    } else {
                      giveUp("the shards do not all list their objects");
                    }
                  });
    }

    /** Hosts come first, because one that learns of a deployment from a mark has to pause. */
    void settle(long deployment) {
      passOverUnfoundedShards();
      askHosts(
          allHosts(),
          CodeRequest.newBuilder().setDeployment(deployment),
          () -> lookAtMarks(deployment));
    }

    private void lookAtMarks(long deployment) {
      Set<Integer> unanswered = new HashSet<>(awaitedShards);
      for (int shard : List.copyOf(awaitedShards)) {
        readMark(
            shard,
            mark -> {
              if (mark.hasDeploymentMark() && mark.getDeploymentMark() >= deployment) {
                awaitedShards.remove(shard);
                longestTenancyMillis = Math.max(longestTenancyMillis, mark.getTenancyMillis());
              }
              if (unanswered.remove(shard) && unanswered.isEmpty()) {
                haveLookedAtMarks(deployment);
              }
            });
      }
    }

    private void haveLookedAtMarks(long deployment) {
      if (awaitedShards.isEmpty()) {
        waitOutTenancies();
        return;
      }
      List<String> able =
          report.getHostsMap().entrySet().stream()
              .filter(host -> host.getValue().getDeployment() >= deployment)
              .map(Map.Entry::getKey)
              .sorted()
              .toList();
      if (able.isEmpty()) {
        soon(() -> settle(deployment));
        return;
      }
      // Hosts mark their own shards unasked, but a shard may have no host with a tenancy.
      askHosts(
          List.of(able.get(context.random().nextInt(able.size()))),
          CodeRequest.newBuilder().setDeployment(deployment).addAllShards(awaitedShards),
          () -> soon(() -> lookAtMarks(deployment)));
    }

    /** A host that has not heard of a mark counts its tenancy from before the mark was logged. */
    private void waitOutTenancies() {
      long waitNanos = Duration.ofMillis(longestTenancyMillis).toNanos();
      deadlineNanos = context.nanoTime() + waitNanos + PATIENCE_NANOS;
      context.loop().after(waitNanos, () -> result.complete(report.build()));
    }

    private List<String> allHosts() {
      return context.layout().map().getNodesList().stream()
          .filter(
              it ->
                  it.getRolesList().contains(Role.HOST) && it.getState() != NodeInfo.State.REMOVED)
          .map(NodeInfo::getId)
          .toList();
    }

    /** Goes on once each has replied or has been silent for too long. */
    private void askHosts(List<String> hosts, CodeRequest.Builder request, Runnable then) {
      long id = ++lastId;
      Set<String> silent = new TreeSet<>(hosts);
      Runnable end =
          () -> {
            if (awaitingReplies.remove(id) != null && !result.isDone()) {
              report.clearSilentHosts();
              allHosts().stream()
                  .filter(it -> !report.containsHosts(it))
                  .forEach(report::addSilentHosts);
              then.run();
            }
          };
      awaitingReplies.put(
          id,
          (host, reply) -> {
            if (silent.remove(host)) {
              report.putHosts(host, reply);
            }
            if (silent.isEmpty()) {
              end.run();
            }
          });
      CodeRequest message = request.setId(id).build();
      hosts.forEach(host -> context.outbox().send(Address.code(host), message));
      context.loop().after(SILENCE_NANOS, end);
    }

    private void readMark(int shard, Consumer<MarkStatus> then) {
      ask(
          shard,
          Question.newBuilder().setReadMark(Question.Plain.getDefaultInstance()),
          answer -> then.accept(answer.getMark()));
    }

    private void ask(int group, Question.Builder question, Consumer<Answer> then) {
      asker.ask(group, question, () -> !result.isDone(), then);
    }

    private void giveUp(String obstacle) {
      result.complete(report.setObstacle(obstacle).build());
    }
  }
}
