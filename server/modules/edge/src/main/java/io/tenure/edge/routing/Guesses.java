package io.tenure.edge.routing;

import io.micrometer.core.instrument.Counter;
import io.tenure.cluster.Context;
import io.tenure.edge.Invocation;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;

/**
 * Where to send a call whose object has no hint, without asking the directory. Most objects were
 * created in the region that calls them, and so live where a new name would be put.
 *
 * <p>A right guess saves a round trip and a wrong one costs one, so a lane guesses only while most
 * would be right. It goes on keeping score while it asks, which tells it when to start again. A
 * site's gateway puts a wrong guess right within the region, so a site that has one always guesses.
 */
final class Guesses {
  /** The score is an average over about so many of the latest names. */
  private static final int REMEMBERED = 64;

  private final Context context;
  private final Candidates candidates;
  private final Hosts hosts;
  private final Counter made;
  private final Counter wrong;
  private double shareRight = 1;

  Guesses(Context context, Candidates candidates, Hosts hosts) {
    this.hosts = hosts;
    this.context = context;
    this.candidates = candidates;
    this.made = context.meters().counter("tenure.edge.guesses");
    this.wrong = context.meters().counter("tenure.edge.guesses.wrong");
  }

  /**
   * Empty if it is better to ask. A wrong guess is dear outside the edge's own region or its site's
   * nearest. So one goes further only from a site whose region is lost, where asking is dear too.
   *
   * @param wouldWaitAt whether the call would have to wait its turn at a shard. A guess never does,
   *     since its object may live on a shard that is well
   */
  Optional<Hint> make(Invocation invocation, IntPredicate wouldWaitAt) {
    String here = context.layout().regionServing(context.self().getRegion());
    boolean isWantedElsewhere = !invocation.home().isEmpty() && !invocation.home().equals(here);
    boolean isLikely = shareRight >= 0.5 && !isWantedElsewhere;
    if (!isLikely && !hosts.hasGatewayTo(here)) {
      return Optional.empty();
    }
    int shard = likelyHome(invocation.object());
    if (wouldWaitAt.test(shard)) {
      return Optional.empty();
    }
    Optional<String> host =
        candidates
            .choose(invocation.object(), shard, List.of())
            .filter(Candidates.Candidate::mayDecline)
            .map(Candidates.Candidate::host)
            .filter(
                chosen ->
                    context.layout().regionOf(chosen).equals(here)
                        || (isLikely && isCutOffFrom(here)));
    host.ifPresent(_ -> made.increment());
    return host.map(chosen -> new Hint(shard, chosen, 0, 0));
  }

  private boolean isCutOffFrom(String region) {
    return !region.equals(context.self().getRegion()) && !hosts.hasGatewayTo(region);
  }

  /** A name that had no hint turns out to have this home. */
  void score(String object, int home, boolean wasGuessed) {
    if (context.layout().generatedHome(object) != 0) {
      // It was no guess, and says nothing about other names.
      return;
    }
    boolean isRight = home == likelyHome(object);
    shareRight += ((isRight ? 1 : 0) - shareRight) / REMEMBERED;
    if (wasGuessed && !isRight) {
      wrong.increment();
    }
  }

  private int likelyHome(String object) {
    int home = context.layout().homeForNew(object, context.self().getRegion());
    return context.layout().shardOf(home, object);
  }
}
