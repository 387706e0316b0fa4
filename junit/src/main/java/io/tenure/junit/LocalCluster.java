package io.tenure.junit;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.host.Host;
import io.tenure.host.lease.IdleRelease;
import io.tenure.host.reply.Replies;
import io.tenure.host.state.MemoryBudget;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Contested;
import io.tenure.wire.Echo;
import io.tenure.wire.Events;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.KeyClock;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.Operations;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Question;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Subscribe;
import io.tenure.wire.Timeouts;
import io.tenure.wire.WakeUp;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * A real {@link Host} on the test's thread, so that turns, calls, messages and alarms are run by
 * the same code as on a cluster. This class stands in for the rest: the edge, the network and the
 * shard.
 */
final class LocalCluster {
  static final Address EDGE = Address.edgeLane("test", 0);

  private static final String NODE = EDGE.node();
  private static final int SHARD = 2;
  private static final long TENANCY = 1;
  private static final Address LEADER = Address.replica(NODE, SHARD);
  private static final NodeInfo SELF = NodeInfo.newBuilder().setId(NODE).setRegion(NODE).build();
  private static final int MAX_OUTGOING_PER_SETTLE = 1_000_000;

  /** In the loop's own time, which is far longer than any pause between two attempts. */
  private static final long PATIENCE_NANOS = Duration.ofMinutes(10).toNanos();

  final TestLoop loop;

  private final Function<String, Optional<ObjectType>> types;
  private final Host host;
  private final Map<String, StoredObject> stored = new LinkedHashMap<>();
  private final Map<Long, Consumer<Reply>> awaitingReply = new HashMap<>();
  private final Map<Long, Consumer<Events>> subscriptions = new HashMap<>();

  /** The deliveries of messages and the runs of effects, which wait until the test settles. */
  private final Queue<Runnable> outgoing = new ArrayDeque<>();

  private final Set<String> withOutbox = new LinkedHashSet<>();

  /**
   * By object and hook, how its last run has failed. A cluster only logs that, but a test must hear
   * of it.
   */
  private final SequencedMap<String, String> hookFailures = new LinkedHashMap<>();

  private long lastCallId;

  LocalCluster(Function<String, Optional<ObjectType>> types, InstantSource clock) {
    this.types = types;
    this.loop = new TestLoop(clock);
    ClusterMap.Builder map =
        ClusterMap.newBuilder().setVersion(1).setFormat(Formats.NEWEST).addNodes(SELF);
    map.addGroupsBuilder()
        .setId(SHARD)
        .setKind(Group.Kind.SHARD)
        .setHome(NODE)
        .addMembers(NODE)
        .addHosts(NODE);
    var layout = new Layout(map.build());
    this.host =
        new Host(
            new Context(
                SELF,
                Address.host(NODE),
                loop,
                this::sent,
                new WithoutJitter(new SplittableRandom(1)),
                () -> layout,
                new CompositeMeterRegistry()),
            types,
            loop,
            IdleRelease.after(Duration.ofDays(3650)),
            MemoryBudget.of(Runtime.getRuntime()::maxMemory),
            this::route,
            effect -> {
              outgoing.add(effect);
              return () -> {};
            });
  }

  /** Retries then come at times that a test can count on. */
  private record WithoutJitter(SplittableRandom ids) implements RandomGenerator {
    @Override
    public long nextLong() {
      return ids.nextLong();
    }

    @Override
    public double nextDouble() {
      return 0;
    }
  }

  StoredObject stored(String object) {
    return stored.computeIfAbsent(object, _ -> new StoredObject());
  }

  /**
   * Makes a client's call, and returns once it and all that follows from it at once has been saved.
   */
  Reply call(Call.Builder call) {
    return call(call, _ -> {});
  }

  /** The listener gets the reply before anything that the host sends later. */
  Reply call(Call.Builder call, Consumer<Reply> listener) {
    List<Reply> replies = new ArrayList<>(1);
    send(call, listener.andThen(replies::add));
    await(() -> !replies.isEmpty());
    catchUp();
    return replies.getFirst();
  }

  /** Makes the call again and again, whenever so much of the loop's time has passed. */
  Runnable repeat(Call.Builder call, Duration pause) {
    var isStopped = new AtomicBoolean();
    repeatUntil(isStopped, call, pause);
    return () -> isStopped.set(true);
  }

  private void repeatUntil(AtomicBoolean isStopped, Call.Builder call, Duration pause) {
    loop.after(
        pause.toNanos(),
        () -> {
          if (!isStopped.get()) {
            send(call, _ -> repeatUntil(isStopped, call, pause));
          }
        });
  }

  /** Returns the number of the subscription. */
  long subscribe(String object, Consumer<Events> listener) {
    long number =
        call(Call.newBuilder().setObject(object).setSubscribe(Subscribe.getDefaultInstance()))
            .getId();
    subscriptions.put(number, listener);
    return number;
  }

  void report(PresenceReport.Builder report) {
    host.receive(EDGE, report.build());
    catchUp();
  }

  /** The object's next turn is that of a new owner, which has only what was saved. */
  void replaceOwnerOf(String object) {
    host.receive(
        LEADER, Contested.newBuilder().setShard(SHARD).setObject(object).setIsMoving(true).build());
    loop.runUntilIdle();
    if (withOutbox.contains(object)) {
      host.receive(EDGE, ClaimAhead.newBuilder().setShard(SHARD).setObject(object).build());
      loop.runUntilIdle();
    }
  }

  /** A host whose wall clock has jumped serves nothing until it has renewed its tenancy. */
  void clockHasChanged() {
    long sinceNanos = loop.nanoTime();
    await(() -> loop.nanoTime() - sinceNanos > 2 * Timeouts.DEFAULT.renewalNanos());
  }

  /** The object whose alarm is due first, if any is by then. */
  Optional<String> nextToRingBy(long millis) {
    return stored.keySet().stream()
        .filter(it -> stored(it).nextAlarmMillis() <= millis)
        .min(comparingLong(it -> stored(it).nextAlarmMillis()));
  }

  void ringAlarmsOf(String object) {
    host.receive(
        LEADER,
        WakeUp.newBuilder()
            .setShard(SHARD)
            .setObject(object)
            .setNowMillis(loop.wallMillis())
            .build());
    catchUp();
  }

  /** Runs the timers of kept instances that are due by the test's clock. */
  void runDueTimers() {
    loop.releaseDueWallTasks();
    catchUp();
  }

  /** Delivers messages and runs effects until every outbox is empty. */
  void settle() {
    for (int finished = 0; !withOutbox.isEmpty(); finished++) {
      if (finished > MAX_OUTGOING_PER_SETTLE) {
        throw new IllegalStateException(
            "messages or effects keep coming; does each cause another?");
      }
      await(() -> !outgoing.isEmpty() || withOutbox.isEmpty() || !hookFailures.isEmpty());
      if (!outgoing.isEmpty()) {
        outgoing.remove().run();
      }
      catchUp();
    }
  }

  /** The failure is null if the hook has ended well. */
  void hookRan(String object, String hook, String failure) {
    hookFailures.compute(object + " " + hook, (_, _) -> failure);
  }

  private void catchUp() {
    loop.runUntilIdle();
    if (!hookFailures.isEmpty()) {
      String first = hookFailures.firstEntry().getValue();
      hookFailures.clear();
      throw new ObjectFailedException(first);
    }
  }

  void await(BooleanSupplier condition) {
    long sinceNanos = loop.nanoTime();
    while (!condition.getAsBoolean()) {
      if (loop.nanoTime() - sinceNanos > PATIENCE_NANOS) {
        throw new IllegalStateException(
            "the objects make no progress; these have unfinished messages or effects: "
                + withOutbox);
      }
      loop.runNext();
    }
  }

  private void send(Call.Builder call, Consumer<Reply> then) {
    Call addressed =
        call.setId(++lastCallId).setShard(SHARD).setChosen(true).setTimeLeftMillis(0).build();
    awaitingReply.put(addressed.getId(), then);
    loop.execute(() -> host.receive(EDGE, addressed));
  }

  private void route(Call call, BooleanSupplier maySend, Consumer<Reply> then) {
    Runnable delivery =
        () -> {
          if (!maySend.getAsBoolean()) {
            then.accept(Reply.newBuilder().setStatus(Status.INTERRUPTED).build());
          } else if (types.apply(ObjectNames.typeOf(call.getObject())).isEmpty()) {
            String advice =
                "the test knows no class for %s; get any object of that class from it first"
                    .formatted(call.getObject());
            then.accept(Replies.error(Status.UNKNOWN_TYPE, advice).build());
          } else {
            send(call.toBuilder(), then);
          }
        };
    if (call.getOrigin().hasEnvelope()) {
      outgoing.add(delivery);
    } else {
      loop.execute(delivery);
    }
  }

  private void sent(Address to, Message message) {
    loop.execute(
        () -> {
          switch (message) {
            case Reply reply -> awaitingReply.remove(reply.getId()).accept(reply);
            case Events events ->
                subscriptions.getOrDefault(events.getSubscription(), _ -> {}).accept(events);
            case Batch batch -> host.receive(to, apply(batch));
            case Question question -> host.receive(to, answer(question));
            case Echo echo -> host.receive(to, echo);
            default -> {}
          }
        });
  }

  private BatchResult apply(Batch batch) {
    BatchResult.Builder result =
        BatchResult.newBuilder().setShard(SHARD).setTenancy(TENANCY).setNumber(batch.getNumber());
    for (Operations.Step operation : Operations.of(batch)) {
      String object = operation.object();
      if (operation.other().hasClaim()) {
        result.addClaims(stored(object).claim(TENANCY).setObject(object));
      } else if (operation.isCommit()) {
        stored(object).apply(operation.commit());
        if (stored(object).outbox().getItems() > 0) {
          withOutbox.add(object);
        } else {
          withOutbox.remove(object);
        }
      }
    }
    return result
        .setVerdict(BatchResult.Verdict.APPLIED)
        .setKeyClock(KeyClock.newBuilder().setNowMillis(loop.wallMillis()))
        .build();
  }

  private Answer answer(Question question) {
    Answer.Builder answer = Answer.newBuilder().setId(question.getId());
    return (question.hasLoad()
            ? answer.setPage(stored(question.getObject()).wholeState())
            : answer.setTenancy(TENANCY))
        .build();
  }
}
