package io.tenure.host;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.cluster.Homes;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.Request;
import io.tenure.host.object.WebAccess;
import io.tenure.host.shard.ShardClient;
import io.tenure.host.trial.Trials;
import io.tenure.wire.Jurisdictions;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Takes the calls whose shard is only the edge's guess. None runs or causes a claim until that
 * shard is known to be the name's home. If the host does not know, it asks the directory in the
 * edge's place, so that a dormant object or a new name takes no more hops than without the guess.
 *
 * <p>It also takes the calls for which a replica of the directory knew no home. That replica may be
 * behind, and an instance on empty state would then be a second copy of a living object. So a read
 * runs only under a trial lease from the directory's leader.
 */
final class GuessCheck {
  /** Time to try a second replica. After that the edge may have better luck with the directory. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(1500).toNanos();

  private interface Lookup {
    void ask(String object, BooleanSupplier wanted, IntConsumer then);
  }

  private final Context context;
  private final HostContext shared;
  private final Homes homes;
  private final Trials trials;
  private final IntFunction<ShardClient> residences;
  private final SequencedMap<Request, Long> askedNanos = new LinkedHashMap<>();
  private final Counter known;
  private final Counter givenUp;

  GuessCheck(HostContext shared, IntFunction<ShardClient> residences) {
    this.context = shared.context();
    this.shared = shared;
    this.homes = new Homes(context, shared.asker(), "host");
    this.trials = new Trials(shared, homes, residences, this::found);
    this.residences = residences;
    this.known = context.meters().counter("tenure.host.guesses.known");
    this.givenUp = context.meters().counter("tenure.host.guesses.given.up");
  }

  void take(Request request) {
    String object = request.call.getObject();
    int guess = request.call.getShard();
    if (residences.apply(guess).isKnownHomeOf(object)) {
      known.increment();
      found(request, guess);
    } else {
      ask(homes::find, request, () -> takeAsNew(request));
    }
  }

  void takeAsNew(Request request) {
    Jurisdictions jurisdictions = context.layout().jurisdictions();
    String within = jurisdictions.of(request.call.getObject());
    // Only here does a call run without a shard's lease, so no shard can keep it inside.
    if (jurisdictions.allows(within, context.self().getRegion())) {
      shared.fence().confirm(request, this::tryOnEmptyState);
    } else {
      request.reply(Status.NOT_HERE);
    }
  }

  private void tryOnEmptyState(Request request) {
    request.bind(shared.messaging().typeOf(request.call.getObject()));
    if (request.mistake() != null && request.isJoin()) {
      request.reply(request.mistake());
    } else if (request.mistake() != null && request.isForMethod()) {
      // Only a name that was never used can have no result under the call's key.
      ask(homes::confirm, request, () -> request.reply(request.mistake()));
    } else if (WebAccess.needsExistingObject(request)) {
      ask(homes::confirm, request, () -> request.reply(WebAccess.noSuchObject()));
    } else {
      trials.run(request);
    }
  }

  private void ask(Lookup lookup, Request request, Runnable ifMissing) {
    if (!context.layout().canServe()) {
      request.reply(Status.NOT_HERE);
      return;
    }
    askedNanos.put(request, context.nanoTime());
    lookup.ask(
        request.call.getObject(),
        () -> askedNanos.containsKey(request),
        home -> {
          if (askedNanos.remove(request) == null) {
            return;
          }
          if (home == 0) {
            ifMissing.run();
          } else {
            found(request, home);
          }
        });
  }

  private void found(Request request, int home) {
    request.foundHome(home);
    if (home == request.call.getShard()) {
      residences.apply(home).offer(request);
    } else {
      request.reply(Status.NOT_HERE);
    }
  }

  void tick() {
    trials.tick();
    long nowNanos = context.nanoTime();
    while (!askedNanos.isEmpty()
        && nowNanos - askedNanos.firstEntry().getValue() > PATIENCE_NANOS) {
      givenUp.increment();
      askedNanos.pollFirstEntry().getKey().reply(Status.NOT_HERE);
    }
  }
}
