package io.tenure.cluster;

import io.micrometer.core.instrument.Counter;
import io.tenure.wire.Question;
import io.tenure.wire.TrialLease;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * Finds out which shard a name lives in. Each answer is a shard, or 0 for a name that is not in
 * use. An ordinary name's directory partition knows that. A {@link GeneratedNames generated name}
 * can live in one shard only, so that shard is asked, and nothing has to be recorded for a new one.
 *
 * <p>The home that the directory or the name gives may have passed the name's share on. An answer
 * is the shard that has the share by this node's map.
 */
public final class Homes {
  private static final long SILENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private record Lookup(String object, boolean creates) {}

  private record Waiter(BooleanSupplier wanted, IntConsumer then) {}

  private final Context context;
  private final GroupClient groupClient;
  private final Counter found;
  private final Counter missed;
  private final Map<Lookup, List<Waiter>> inFlight = new HashMap<>();

  /** The role names the meters. */
  public Homes(Context context, GroupClient groupClient, String role) {
    this.context = context;
    this.groupClient = groupClient;
    this.found = context.meters().counter("tenure." + role + ".homes.found");
    this.missed = context.meters().counter("tenure." + role + ".homes.missed");
  }

  /** Asks the nearest replica, which may be behind, so a miss proves nothing. */
  public void find(String object, BooleanSupplier wanted, IntConsumer then) {
    Question.Builder question =
        Question.newBuilder().setFindHome(Question.Plain.getDefaultInstance());
    share(new Lookup(object, false), question, new Waiter(wanted, then));
  }

  /** Like {@link #find}, but a generated name is found only once it has been moved. */
  public void findInDirectory(String object, BooleanSupplier wanted, IntConsumer then) {
    groupClient.ask(
        context.layout().partitionOf(object),
        Question.newBuilder().setObject(object).setFindHome(Question.Plain.getDefaultInstance()),
        wanted,
        answer -> then.accept(context.layout().shardOf(answer.getHome(), object)));
  }

  /**
   * Gives the name a home in this shard, unless it has one.
   *
   * @param wasAskedFor whether a client chose the region. The home then does not follow its callers
   */
  public void create(
      String object, int shard, boolean wasAskedFor, BooleanSupplier wanted, IntConsumer then) {
    int generated = context.layout().generatedHome(object);
    if (generated != 0) {
      then.accept(context.layout().shardOf(generated, object));
      return;
    }
    share(
        new Lookup(object, true),
        Question.newBuilder().setCreateHome(shard).setMayFollow(!wasAskedFor),
        new Waiter(wanted, then));
  }

  /** Whether a name's first home may follow its callers. A replica that is behind says no. */
  public void findWhetherItMayFollow(
      String object, BooleanSupplier wanted, Consumer<Boolean> then) {
    Layout layout = context.layout();
    if (layout.generatedHome(object) != 0) {
      then.accept(layout.generatedHomeMayFollow(object));
      return;
    }
    groupClient.ask(
        layout.partitionOf(object),
        Question.newBuilder().setObject(object).setFindHome(Question.Plain.getDefaultInstance()),
        wanted,
        answer -> then.accept(answer.getMayFollow()));
  }

  /** A miss is the truth at some moment after this call, so this one is never shared. */
  public void confirm(String object, BooleanSupplier wanted, IntConsumer then) {
    ask(
        object,
        Question.newBuilder().setConfirmHome(Question.Plain.getDefaultInstance()),
        wanted,
        then);
  }

  /**
   * Like {@link #confirm}, and after a miss the name stays unused while the lease lasts. Asking
   * again renews the lease, or with a length of 0 releases it.
   */
  public void hold(String object, TrialLease lease, BooleanSupplier wanted, IntConsumer then) {
    Question.Builder question =
        Question.newBuilder()
            .setConfirmHome(Question.Plain.getDefaultInstance())
            .setTrialLease(lease);
    ask(object, question, wanted, then);
  }

  private void share(Lookup lookup, Question.Builder question, Waiter waiter) {
    List<Waiter> waiters = inFlight.computeIfAbsent(lookup, _ -> new ArrayList<>(1));
    waiters.add(waiter);
    if (waiters.size() > 1) {
      return;
    }
    BooleanSupplier isWanted =
        () -> {
          waiters.removeIf(each -> !each.wanted().getAsBoolean());
          if (waiters.isEmpty()) {
            inFlight.remove(lookup, waiters);
          }
          return !waiters.isEmpty();
        };
    IntConsumer answer =
        shard -> {
          if (!lookup.creates()) {
            (shard == 0 ? missed : found).increment();
          }
          List<Waiter> answered = List.copyOf(inFlight.remove(lookup));
          waiters.clear();
          answered.forEach(each -> each.then().accept(shard));
        };
    ask(lookup.object(), question, isWanted, answer);
    if (context.layout().generatedHome(lookup.object()) != 0) {
      watchForMove(lookup.object(), isWanted, answer);
    }
  }

  /** Asks the directory each second for a generated name's later home, until it has one. */
  public void watchForMove(String object, BooleanSupplier wanted, IntConsumer then) {
    context.loop().after(SILENCE_NANOS, () -> askWhetherMoved(object, wanted, then));
  }

  /** A generated name's shard may be down, and the object may have left it. */
  private void askWhetherMoved(String object, BooleanSupplier wanted, IntConsumer then) {
    if (wanted.getAsBoolean()) {
      findInDirectory(
          object,
          wanted,
          home -> {
            if (home != 0) {
              then.accept(home);
            } else {
              // That replica may be behind, and later calls share this lookup.
              watchForMove(object, wanted, then);
            }
          });
    }
  }

  private void ask(
      String object, Question.Builder question, BooleanSupplier wanted, IntConsumer then) {
    Layout layout = context.layout();
    int generated = layout.generatedHome(object);
    int group = generated != 0 ? layout.shardOf(generated, object) : layout.partitionOf(object);
    groupClient.ask(
        group,
        question.setObject(object),
        wanted,
        answer -> then.accept(context.layout().shardOf(answer.getHome(), object)));
  }
}
