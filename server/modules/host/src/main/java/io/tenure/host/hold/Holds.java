package io.tenure.host.hold;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.Hashes;
import io.tenure.wire.Hold;
import io.tenure.wire.Suspects;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The deaths of hosts that this process has heard of, and the holds that follow from them. Hosts
 * that know the same deaths hold the same code back, in whatever order they heard. Any thread may
 * use this. See journal/holding-back.md.
 */
public final class Holds {
  public static final Duration FIRST_TERM = Duration.ofMinutes(1);
  static final int MOST_DEATHS = 32;

  private static final Logger LOG = LoggerFactory.getLogger(Holds.class);

  /** No list of suspects is ever cut short, since that might leave out the guilty one. */
  private static final int LARGEST_DEATH_BYTES = 1 << 20;

  private static final int MOST_REPORTED_HOLDS = 32;
  private static final long FIRST_TERM_NANOS = FIRST_TERM.toNanos();
  private static final int MOST_DOUBLINGS = 4;
  private static final long MEMORY_NANOS = Duration.ofHours(2).toNanos();

  /** A death without a known cause may be an operator's kill, so one proves nothing. */
  private static final int EXCUSED_UNKNOWN_DEATHS = 1;

  private static final Duration MEMORY_OF_UNKNOWN_DEATHS = Duration.ofMinutes(20);

  private record Known(Death death, long atNanos) {
    boolean hasCause() {
      return death.getCause() != Death.Cause.UNKNOWN;
    }

    Known keeping(Predicate<Long> isSuspect) {
      List<Long> kept = death.getSuspectsList().stream().filter(isSuspect).toList();
      return new Known(death.toBuilder().clearSuspects().addAllSuspects(kept).build(), atNanos);
    }

    /**
     * Those that were suspected together get up to half a term more, each another time. The
     * innocent then run apart from the guilty one, and are not held with it again.
     */
    long spread(long suspect, long termNanos) {
      return death.getSuspectsCount() > 1
          ? Math.floorMod(Hashes.mix(suspect ^ death.getProcess()), termNanos / 2)
          : 0;
    }

    boolean isForgotten(long nowNanos) {
      return nowNanos - atNanos > (hasCause() ? MEMORY_NANOS : MEMORY_OF_UNKNOWN_DEATHS.toNanos());
    }
  }

  private record Term(Death latest, long endNanos) {}

  /** The oldest comes first. */
  private final List<Known> known = new ArrayList<>();

  private final HarmlessRuns harmless = new HarmlessRuns();
  private boolean hasNewAcquittals;
  private long changedNanos;
  private volatile Set<Long> doubted = Set.of();
  private volatile Map<Long, Term> terms = Map.of();
  private final Map<Long, String> names = new ConcurrentHashMap<>();

  /** Returns whether any of these was news. */
  public synchronized boolean learn(Deaths deaths, long nowNanos) {
    known.removeIf(it -> it.isForgotten(nowNanos));
    List<Known> before = List.copyOf(known);
    for (Death death : deaths.getDeathsList()) {
      long ageNanos = MILLISECONDS.toNanos(Integer.toUnsignedLong(death.getAgeMillis()));
      var heard = new Known(death, nowNanos - ageNanos);
      if (death.getSerializedSize() <= LARGEST_DEATH_BYTES && !heard.isForgotten(nowNanos)) {
        add(withoutAcquitted(heard), nowNanos);
      }
    }
    return noteChanges(before, nowNanos);
  }

  /** A host that was frozen before it was killed is heard of long after its objects have left. */
  private Known withoutAcquitted(Known heard) {
    return heard.hasCause() ? heard : heard.keeping(it -> !harmless.hasRunSince(it, heard.atNanos));
  }

  /** This code has run without ending its host, so it did not make earlier hosts vanish. */
  public void acquit(long suspect, long nowNanos) {
    harmless.note(suspect, nowNanos);
    if (hasDoubts() && doubted.contains(suspect)) {
      synchronized (this) {
        List<Known> before = List.copyOf(known);
        known.replaceAll(it -> it.hasCause() ? it : it.keeping(other -> other != suspect));
        hasNewAcquittals |= noteChanges(before, nowNanos);
      }
    }
  }

  /** Whether this code has lately been {@linkplain #acquit acquitted} in this process. */
  public boolean hasRun(long suspect) {
    return harmless.hasRun(suspect);
  }

  /** If not, {@link #on} finds nothing. */
  public boolean mayHoldAny() {
    return !terms.isEmpty();
  }

  /** Returns whether {@link #acquit} has changed the deaths since this was last asked. */
  public synchronized boolean takeNewAcquittals() {
    boolean hadAny = hasNewAcquittals;
    hasNewAcquittals = false;
    return hadAny;
  }

  /** Whether there is anything to {@link #acquit}. */
  public boolean hasDoubts() {
    return !doubted.isEmpty();
  }

  private boolean noteChanges(List<Known> before, long nowNanos) {
    if (known.equals(before)) {
      return false;
    }
    terms = termsAt(nowNanos);
    names.keySet().retainAll(terms.keySet());
    doubted =
        known.stream()
            .filter(it -> !it.hasCause())
            .flatMap(it -> it.death.getSuspectsList().stream())
            .collect(toSet());
    changedNanos = nowNanos;
    return true;
  }

  private void add(Known death, long nowNanos) {
    for (int i = 0; i < known.size(); i++) {
      Known same = known.get(i);
      if (same.death.getProcess() == death.death.getProcess()) {
        // The sender may have acquitted some suspects, or may have heard the host's last words.
        if (!same.hasCause()) {
          if (death.death.getSuspectsCount() > same.death.getSuspectsCount()) {
            // The sender has missed an acquittal, so that is passed on again.
            changedNanos = nowNanos;
          }
          known.set(
              i,
              death.hasCause()
                  ? new Known(death.death, same.atNanos)
                  : same.keeping(new HashSet<>(death.death.getSuspectsList())::contains));
        }
        return;
      }
    }
    known.add(death);
    known.sort(Comparator.comparingLong(it -> it.atNanos - nowNanos));
    if (known.size() > MOST_DEATHS) {
      known.remove(
          known.stream().filter(it -> !it.hasCause()).findFirst().orElse(known.getFirst()));
    }
  }

  private Map<Long, Term> termsAt(long nowNanos) {
    Map<Long, Integer> unknown = new HashMap<>();
    Map<Long, Integer> counted = new HashMap<>();
    Map<Long, Term> found = new LinkedHashMap<>();
    for (Known it : known) {
      for (Long code : Set.copyOf(it.death.getSuspectsList())) {
        if (it.hasCause() || unknown.merge(code, 1, Integer::sum) > EXCUSED_UNKNOWN_DEATHS) {
          int doublings = Math.min(counted.merge(code, 1, Integer::sum) - 1, MOST_DOUBLINGS);
          long termNanos = FIRST_TERM_NANOS << doublings;
          found.put(code, new Term(it.death, it.atNanos + termNanos + it.spread(code, termNanos)));
        }
      }
    }
    found.values().removeIf(term -> term.endNanos - nowNanos <= 0);
    return found;
  }

  /** For code that is about to run. That is how a host learns the name behind a suspect. */
  public Optional<Hold> on(long suspect, String object, long nowNanos) {
    Term term = terms.isEmpty() ? null : terms.get(suspect);
    if (term == null || term.endNanos - nowNanos <= 0) {
      return Optional.empty();
    }
    Hold hold =
        Hold.newBuilder()
            .setSuspect(suspect)
            .setObject(object)
            .setNode(term.latest.getNode())
            .setCauseValue(term.latest.getCauseValue())
            .setSecondsLeft((int) Math.ceilDiv(term.endNanos - nowNanos, 1_000_000_000))
            .build();
    if (names.put(suspect, object) == null) {
      LOG.warn("The {}", Suspects.explain(hold));
    }
    return Optional.of(hold);
  }

  /** Those that have kept code from running on this host, and have not ended. */
  public List<Hold> enforced(long nowNanos) {
    return names.entrySet().stream()
        .flatMap(it -> on(it.getKey(), it.getValue(), nowNanos).stream())
        .limit(MOST_REPORTED_HOLDS)
        .toList();
  }

  /** Whether a host that has not heard of these deaths might soon need to. */
  synchronized boolean areTopical(long nowNanos) {
    return terms.values().stream().anyMatch(term -> term.endNanos - nowNanos > 0)
        || (!known.isEmpty() && nowNanos - changedNanos < FIRST_TERM_NANOS);
  }

  public synchronized Deaths deaths(long nowNanos) {
    Deaths.Builder deaths = Deaths.newBuilder();
    for (Known it : known) {
      if (!it.isForgotten(nowNanos)) {
        int ageMillis = (int) Math.max(0, NANOSECONDS.toMillis(nowNanos - it.atNanos));
        deaths.addDeaths(it.death.toBuilder().setAgeMillis(ageMillis));
      }
    }
    return deaths.build();
  }
}
