package io.tenure.host.trial;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Quarantine;
import io.tenure.host.object.Request;
import io.tenure.host.reply.Replies;
import io.tenure.host.shard.ShardClient;
import io.tenure.host.turn.Messaging;
import io.tenure.runtime.CodeGate;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Turns;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Timeouts;
import io.tenure.wire.TrialLease;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * Calls to names that seem to have no home yet. A read is {@linkplain Trial answered from empty
 * state}, and a write is only checked, so that neither a read nor a mistake leaves anything behind.
 */
public final class Trials {

  private static final Outcome NOTHING = new Outcome.Returned(ByteString.EMPTY);
  private static final int MOST_QUARANTINES = 1024;
  private static final long LONG_LEASES_NANOS = Duration.ofSeconds(10).toNanos();

  final Context context;
  final Homes homes;
  final Turns turns;
  final Messaging messaging;
  final Function<String, ObjectType> types;
  final ObjIntConsumer<Request> found;

  private final IntFunction<ShardClient> shards;
  private final Set<String> namesOnTrial;
  private final Map<String, Trial> byName = new LinkedHashMap<>();

  /** Such a name has no stored lease to keep its strikes in, so only this host knows of them. */
  private final SequencedMap<String, Quarantine> quarantines = new LinkedHashMap<>();

  private long longLeasesUntilNanos;

  /** {@code found} takes back a read whose name turns out to have a home, with that shard. */
  public Trials(
      HostContext shared,
      Homes homes,
      IntFunction<ShardClient> shards,
      ObjIntConsumer<Request> found) {
    this.context = shared.context();
    this.homes = homes;
    this.turns = shared.turns();
    this.messaging = shared.messaging();
    this.types = shared.messaging()::typeOf;
    this.namesOnTrial = shared.namesOnTrial();
    this.shards = shards;
    this.found = found;
    this.longLeasesUntilNanos = context.nanoTime();
  }

  public void run(Request request) {
    String method = request.call.getMethod();
    if (method.isEmpty()) {
      boolean hasHooks =
          request.type().hasHook(ObjectType.CONNECT_HOOK)
              || request.type().hasHook(ObjectType.PRESENCE_HOOK);
      request.reply(Reply.newBuilder().setStatus(Status.NEEDS_HOME).setHasNoSocketHooks(!hasHooks));
    } else if (!request.isForMethod()) {
      request.reply(Status.NEEDS_HOME);
    } else if (!request.isReadOnly() || request.isKeyed()) {
      checkArguments(request);
    } else if (!context.layout().canServe()) {
      request.reply(Status.NOT_HERE);
    } else {
      read(request);
    }
  }

  /**
   * A generated name may run here as an inherited object while its shard still takes it for unused.
   * So it is this loop that keeps its own trial of a name apart from its own start of it.
   */
  private void read(Request request) {
    String object = request.call.getObject();
    int home = shardOfGenerated(object);
    if (home != 0 && shards.apply(home).runs(object)) {
      found.accept(request, home);
    } else {
      namesOnTrial.add(object);
      byName.computeIfAbsent(object, it -> new Trial(this, it)).offer(request);
    }
  }

  /** For a generated name, this names its shard and this loop's tenancy there. */
  TrialLease.Builder tenancyFor(String object) {
    int home = shardOfGenerated(object);
    // The map may have changed since the read began, and now name a shard where the object runs.
    boolean isKeptApart = home != 0 && !shards.apply(home).runs(object);
    return TrialLease.newBuilder()
        .setShard(home)
        .setTenancy(isKeptApart ? shards.apply(home).tenancyId() : 0);
  }

  /** Gives 0 for any other name. */
  private int shardOfGenerated(String object) {
    return context.layout().shardOf(context.layout().generatedHome(object), object);
  }

  /** Binding them may run the user's code, so it takes a turn, which returns nothing. */
  private void checkArguments(Request request) {
    turns.run(
        request.kind(),
        () ->
            messaging.gate.run(
                CodeGate.Kind.TURN,
                request.call.getObject(),
                "check()",
                () ->
                    request
                        .type()
                        .check(request.call.getMethod(), request.arguments())
                        .map(Outcome.class::cast)
                        .orElse(NOTHING)),
        outcome -> {
          if (outcome instanceof Outcome.BadArguments) {
            request.reply(Replies.of(outcome));
          } else {
            request.reply(Status.NEEDS_HOME);
          }
        },
        () -> request.reply(Replies.of(Quarantine.UNSTOPPABLE)));
  }

  public void tick() {
    List.copyOf(byName.values()).forEach(Trial::tick);
  }

  /** A group whose commits take as long as a lease grants only leases that have run out. */
  void ranOutOfPatience() {
    longLeasesUntilNanos = context.nanoTime() + LONG_LEASES_NANOS;
  }

  /** For the next trial lease. */
  Timeouts timeouts() {
    return context.nanoTime() - longLeasesUntilNanos < 0
        ? new Timeouts(Timeouts.LONGEST_SETTING.toNanos())
        : context.layout().timeouts();
  }

  void ended(String object) {
    byName.remove(object);
    namesOnTrial.remove(object);
  }

  Optional<Outcome> quarantineRefusal(String object) {
    return quarantines.getOrDefault(object, Quarantine.NONE).refusal(0, context.nanoTime());
  }

  void strike(String object, Outcome.Harmed harm) {
    Quarantine after =
        quarantines.getOrDefault(object, Quarantine.NONE).after(harm, 0, context.nanoTime());
    after.logTermOf(object);
    quarantines.putLast(object, after);
    if (quarantines.size() > MOST_QUARANTINES) {
      quarantines.pollFirstEntry();
    }
  }
}
