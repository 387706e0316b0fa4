package io.tenure.admin;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.telemetry.ObjectLog;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.CodeReply;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Leader;
import io.tenure.wire.LogLines;
import io.tenure.wire.LogPosition;
import io.tenure.wire.LogWanted;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Overview;
import io.tenure.wire.Purge;
import io.tenure.wire.Question;
import io.tenure.wire.ReadLag;
import io.tenure.wire.Receiver;
import io.tenure.wire.Report;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.ShareTables;
import io.tenure.wire.Sightings;
import io.tenure.wire.TransferOrder;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;

/**
 * Takes an operator's questions to the coordinator. When that is down the operator needs an answer
 * most, so the envoy then asks every node for its report itself.
 */
public final class Envoy implements ClusterControls, Receiver {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
  private static final long PATIENCE_NANOS = Duration.ofSeconds(5).toNanos();

  /** The poll runs during the last part of the wait for the coordinator. */
  private static final long POLL_NANOS = Duration.ofMillis(Problems.SILENT_MILLIS).toNanos();

  private final Context context;
  private final GroupClient groupClient;
  private final ReachabilityProbe probe;
  private final StateReader stateReader;
  private final LogReader logReader;
  private final FieldsPoll fieldsPoll;
  private final Supplier<Optional<String>> whyNoMap;

  /** For each status that is polling the nodes, their answers so far. The oldest is first. */
  private final Queue<Map<String, Report>> polls = new ArrayDeque<>();

  public Envoy(Context context, Supplier<Optional<String>> whyNoMap) {
    this.whyNoMap = whyNoMap;
    this.context = context;
    this.groupClient = new GroupClient(context);
    this.stateReader = new StateReader(context, groupClient);
    this.logReader = new LogReader(context);
    this.fieldsPoll = new FieldsPoll(context);
    this.probe = new ReachabilityProbe(context);
    if (context.self().getRolesList().contains(Role.EDGE)) {
      probe.start();
    }
  }

  @Override
  public Reachability reachability() {
    return probe.reachability();
  }

  @Override
  public CompletableFuture<Status> status() {
    Optional<String> wait = whyNoMap.get();
    if (wait.isPresent()) {
      return CompletableFuture.completedFuture(Survey.withoutMap(wait.get()));
    }
    Map<String, Report> reports = new HashMap<>();
    var asked = ask(Question.newBuilder().setOverview(Question.Plain.getDefaultInstance()));
    context.loop().after(PATIENCE_NANOS - POLL_NANOS, () -> pollNodes(asked, reports));
    return asked
        .thenApply(answer -> answer.map(Answer::getOverview).orElseGet(() -> overviewOf(reports)))
        .thenApply(overview -> new Survey(overview).status());
  }

  @Override
  public CompletableFuture<StateReader.StatePage> state(
      String object, StateSelection wanted, int limit) {
    var done = new CompletableFuture<StateReader.StatePage>();
    askShards(done, () -> stateReader.read(object, wanted, limit, done));
    return done.thenApplyAsync(
        page -> page, task -> context.loop().after(ReadLag.LONGEST_NANOS, task));
  }

  @Override
  public CompletableFuture<StateReader.StatePage> secondCopy(
      String object, int shard, StateSelection wanted, int limit) {
    var done = new CompletableFuture<StateReader.StatePage>();
    askShards(done, () -> stateReader.readSecondCopy(object, shard, wanted, limit, done));
    return done;
  }

  @Override
  public CompletableFuture<SecondCopysDatabase.Part> databaseOfSecondCopy(
      String object, int shard, int part) {
    var done = new CompletableFuture<SecondCopysDatabase.Part>();
    askShards(done, () -> stateReader.readDatabaseOfSecondCopy(object, shard, part, done));
    return done;
  }

  @Override
  public CompletableFuture<LogReader.LogPage> log(String object, LogPosition after) {
    var done = new CompletableFuture<LogReader.LogPage>();
    askShards(
        done,
        () ->
            stateReader.findShard(
                object, done, shard -> logReader.read(object, shard, after, done)));
    return done;
  }

  @Override
  public CompletableFuture<Optional<ByteString>> fields() {
    var done = new CompletableFuture<Optional<ByteString>>();
    askShards(done, () -> fieldsPoll.ask(done));
    return done;
  }

  private void askShards(CompletableFuture<?> done, Runnable asking) {
    context.loop().after(PATIENCE_NANOS, () -> done.completeExceptionally(new TimeoutException()));
    context
        .loop()
        .execute(
            () -> {
              if (context.layout().canServe()) {
                asking.run();
                tickUntil(done);
              }
            });
  }

  private void pollNodes(CompletableFuture<?> asked, Map<String, Report> reports) {
    if (!asked.isDone()) {
      ReportWanted wanted = ReportWanted.newBuilder().setIsForOperator(true).build();
      polls.add(reports);
      context.loop().after(POLL_NANOS, polls::remove);
      for (NodeInfo node : context.layout().map().getNodesList()) {
        context.outbox().send(Address.member(node.getId()), wanted);
      }
    }
  }

  private Overview overviewOf(Map<String, Report> reports) {
    Overview.Builder overview =
        Overview.newBuilder().setMap(context.layout().map()).setIsPolled(true);
    for (NodeInfo node : overview.getMap().getNodesList()) {
      Overview.Sighting.Builder sighting = overview.addSightingsBuilder().setNode(node.getId());
      Report report = reports.get(node.getId());
      if (report == null) {
        sighting.setSilentMillis(Problems.SILENT_MILLIS);
      } else {
        Sightings.addReport(sighting, report);
      }
    }
    return overview.build();
  }

  @Override
  public CompletableFuture<Outcome> change(String node, Change change) {
    NodeInfo.State state =
        switch (change) {
          case DRAIN -> NodeInfo.State.DRAINING;
          case CANCEL_DRAIN -> NodeInfo.State.SERVING;
          case REMOVE -> NodeInfo.State.REMOVED;
        };
    return wish(Wish.newBuilder().setNode(node).setState(state));
  }

  @Override
  public CompletableFuture<Outcome> moveShares(int from, int to, BitSet shares) {
    TransferOrder.Builder transfer =
        TransferOrder.newBuilder().setToShard(to).setShares(ShareTables.bytes(shares));
    return wish(Wish.newBuilder().setFromShard(from).setTransfer(transfer));
  }

  @Override
  public CompletableFuture<Outcome> declare(String name, String prefix, List<String> regions) {
    Jurisdiction.Builder wished = Jurisdiction.newBuilder().setName(name).setPrefix(prefix);
    return wish(Wish.newBuilder().setJurisdiction(wished.addAllRegions(regions)));
  }

  @Override
  public CompletableFuture<OptionalLong> purge(long id, Map<String, Long> erasuresByObject) {
    Purge.Builder purge = Purge.newBuilder().setId(id);
    erasuresByObject.forEach((object, count) -> purge.addObjects(object).addErasures(count));
    return ask(Question.newBuilder().setWish(Wish.newBuilder().setPurge(purge)))
        .thenApply(
            answer -> answer.stream().mapToLong(it -> it.getWish().getPurgeRound()).findFirst());
  }

  @Override
  public String id() {
    return context.layout().map().getCluster();
  }

  @Override
  public OptionalInt format() {
    Layout layout = context.layout();
    return layout.canServe() ? OptionalInt.of(layout.map().getFormat()) : OptionalInt.empty();
  }

  @Override
  public CompletableFuture<Optional<ErasureStatus>> erasure(long round) {
    return ask(Question.newBuilder().setOverview(Question.Plain.getDefaultInstance()))
        .thenApply(answer -> answer.map(it -> new PurgeProgress(it.getOverview()).statusOf(round)));
  }

  private CompletableFuture<Outcome> wish(Wish.Builder wish) {
    return ask(Question.newBuilder().setWish(wish))
        .thenApply(
            answer ->
                answer.map(Answer::getWish).map(Envoy::outcomeOf).orElse(new Outcome.NoAnswer()));
  }

  private static Outcome outcomeOf(WishAnswer answer) {
    if (answer.getNoSuchNode()) {
      return new Outcome.NoSuchNode();
    }
    return answer.getRefusal().isEmpty()
        ? new Outcome.Done()
        : new Outcome.Refused(answer.getRefusal());
  }

  private CompletableFuture<Optional<Answer>> ask(Question.Builder question) {
    var done = new CompletableFuture<Optional<Answer>>();
    context.loop().after(PATIENCE_NANOS, () -> done.complete(Optional.empty()));
    context
        .loop()
        .execute(
            () -> {
              groupClient.ask(
                  Layout.MAP_GROUP,
                  question,
                  () -> !done.isDone(),
                  answer -> done.complete(Optional.of(answer)));
              tickUntil(done);
            });
    return done;
  }

  private void tickUntil(CompletableFuture<?> done) {
    groupClient.tick();
    if (!done.isDone()) {
      context.loop().after(TICK_NANOS, () -> tickUntil(done));
    }
  }

  @Override
  public void receive(Address from, Message message) {
    probe.receive(from, message);
    switch (message) {
      case Reports reports -> {
        for (Report report : reports.getReportsList()) {
          polls.forEach(poll -> poll.put(report.getNode().getId(), report));
        }
      }
      case LogWanted wanted -> context.outbox().send(from, ObjectLog.RECENT.answer(wanted));
      case LogLines lines -> logReader.heard(from.node(), lines);
      case CodeReply reply -> fieldsPoll.heard(reply);
      case Answer answer -> groupClient.answered(answer);
      case Leader leader -> groupClient.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    groupClient.linkLost(node);
  }
}
