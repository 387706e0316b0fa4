package io.tenure.coordinator.purges;

import io.tenure.cluster.Layout;
import io.tenure.coordinator.membership.JurisdictionRules;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.Wish;
import io.tenure.wire.WishAnswer;
import java.util.Optional;

/**
 * Operators' requests for jurisdictions. The asker repeats one until the map shows it, so it is
 * kept only in memory, and only until the next plan.
 */
public final class PurgeWishes {
  /** Null if there is none. One for each plan, since each is judged by the present map. */
  private Jurisdiction wished;

  public static boolean includes(Wish wish) {
    return wish.hasJurisdiction();
  }

  /** Empty if the question should be asked again shortly. */
  public Optional<WishAnswer> consider(Wish wish, Layout layout) {
    var rules = new JurisdictionRules(layout);
    if (rules.isGranted(wish.getJurisdiction())) {
      return Optional.of(WishAnswer.getDefaultInstance());
    }
    Optional<String> objection = rules.objectionTo(wish.getJurisdiction());
    if (objection.isEmpty()) {
      wished = wish.getJurisdiction();
    }
    return objection.map(why -> WishAnswer.newBuilder().setRefusal(why).build());
  }

  /** The map with the wishes that still stand. */
  public ClusterMap amend(ClusterMap present) {
    ClusterMap map = present;
    if (wished != null) {
      var rules = new JurisdictionRules(new Layout(map));
      if (!rules.isGranted(wished) && rules.objectionTo(wished).isEmpty()) {
        map = rules.granting(wished);
      }
    }
    forget();
    return map;
  }

  public void forget() {
    wished = null;
  }
}
