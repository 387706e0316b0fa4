package io.tenure.code;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.shapes.Objection;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.shapes.ShapeHistory;
import io.tenure.runtime.shapes.Written;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ShapeOffer;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The registry's record of all shapes with which the cluster's code has written. Comparing and
 * recording are one turn, so no two versions can both be accepted without having been compared.
 */
final class RecordedShapes {
  static final ByteString ROW = ByteString.copyFromUtf8("~shapes");

  /** A host shortens a refusal that is much longer. */
  private static final int MOST_NAMED = 2;

  private final TurnState state;
  private final ShapeHistory history;

  RecordedShapes(TurnState state) {
    this.state = state;
    ByteString stored = Objects.requireNonNullElse(state.get(ROW), ByteString.EMPTY);
    this.history = read(() -> ShapeBytes.historyIn(stored));
  }

  /**
   * Records the shapes of code that a host is about to run, or throws {@link CodeRefused}. A doubt
   * never counts here, since a host that is refused serves no objects.
   */
  void admitStart(ShapeOffer offer) {
    admit(offer, List.of());
  }

  /** The same for a deploy, which is also refused for a doubt about a shape that is new. */
  void admitDeploy(ShapeOffer offer) {
    List<Place> running = placesIn(offer.getRunningShapesList());
    Set<Written> inUse = new HashSet<>(history.entries());
    running.forEach(it -> inUse.add(Written.by(it.asWritten())));
    List<Place> changed =
        placesIn(offer.getShapesList()).stream()
            .filter(it -> !inUse.contains(Written.by(it.asWritten())))
            .toList();
    admit(offer, history.with(running).doubtsAbout(changed));
  }

  private void admit(ShapeOffer offer, List<Objection> doubts) {
    List<Place> places = placesIn(offer.getShapesList());
    List<Place> running = placesIn(offer.getRunningShapesList());
    // An earlier release has recorded fewer of the running code's places.
    ShapeHistory known = history.with(running);
    Set<Written> stillWritten = Set.copyOf(ShapeHistory.EMPTY.with(running).entries());
    List<Objection> objections =
        offer.getIsDeployed()
            ? List.of()
            : Stream.concat(
                    known.objectionsTo(places, offer.getTypesWithComputedFieldsList()).stream(),
                    doubts.stream())
                .toList();
    List<Objection> binding =
        objections.stream().filter(it -> mayHaveValues(it.earlier(), offer, stillWritten)).toList();
    if (!binding.isEmpty()) {
      throw new CodeRefused(refusalFor(binding, offer));
    }
    Set<Written> waived = objections.stream().map(Objection::earlier).collect(Collectors.toSet());
    save(known.without(waived::contains).with(places));
  }

  /**
   * Drops the shapes of these types or places, except those with which code goes on writing. Code
   * that a host waits to run is recorded after those, so that they no longer stand in its way.
   */
  void forget(List<String> names, ShapeOffer hosts) {
    for (String name : names) {
      if (!has(name)) {
        throw new CodeRefused("the cluster has recorded no shape of " + name);
      }
    }
    ShapeHistory rest = history.without(it -> isAmong(it, names));
    List<Place> running = placesIn(hosts.getRunningShapesList());
    List<Place> present = placesIn(hosts.getShapesList());
    Set<String> freedTypes =
        history.entries().stream()
            .filter(it -> isAmong(it, names))
            .map(Written::type)
            .collect(Collectors.toCollection(HashSet::new));
    rest.objectionsTo(present).forEach(it -> freedTypes.remove(it.earlier().type()));
    Predicate<Place> isNamed = it -> names.contains(it.label()) || names.contains(it.type());
    List<Place> waiting =
        present.stream()
            .filter(it -> isNamed.test(it) || freedTypes.contains(it.type()))
            .filter(it -> !running.contains(it))
            .toList();
    save(rest.with(running.stream().filter(isNamed).toList()).with(waiting));
  }

  private static List<Place> placesIn(List<ByteString> lists) {
    return lists.stream()
        .flatMap(bytes -> read(() -> ShapeBytes.placesIn(bytes)).stream())
        .distinct()
        .toList();
  }

  boolean has(String name) {
    return history.entries().stream().anyMatch(it -> isAmong(it, List.of(name)));
  }

  /**
   * That nothing is stored at one moment proves little. The running code writes until its hosts
   * have changed, and a restore can bring back any object's state, though not its outbox.
   */
  private static boolean mayHaveValues(
      Written earlier, ShapeOffer offer, Set<Written> stillWritten) {
    if (isAmong(earlier, offer.getForgottenList())) {
      return false;
    } else if (!offer.hasStored()) {
      return true;
    }
    boolean mayBeStored =
        earlier.isPendingWork()
            ? offer.getStored().getHasPendingWork()
            : offer.getStored().getTypesList().contains(earlier.type());
    boolean mayComeLater =
        !earlier.isPendingWork()
            || !offer.getHasAllRunningShapes()
            || stillWritten.contains(earlier);
    return mayBeStored || (mayComeLater && !offer.getIsForDevelopment());
  }

  private static boolean isAmong(Written written, List<String> names) {
    return names.contains(written.label()) || names.contains(written.type());
  }

  private static String refusalFor(List<Objection> objections, ShapeOffer offer) {
    Map<String, String> byLabel = new LinkedHashMap<>();
    objections.forEach(it -> byLabel.putIfAbsent(it.earlier().label(), it.text()));
    var text = new StringBuilder(RegistryCalls.UNCERTAIN);
    byLabel.values().stream().limit(MOST_NAMED).forEach(it -> text.append("\n  ").append(it));
    if (byLabel.size() > MOST_NAMED) {
      text.append("\n  There are %d more.".formatted(byLabel.size() - MOST_NAMED));
    }
    boolean isDeploy = offer.hasStored() || offer.getRunningShapesCount() > 0;
    return text
        + "\nIf you know that no such values are stored, %s --forget '%s'"
            .formatted(
                isDeploy ? "repeat the deploy with" : "say so with ./tenure deploy",
                byLabel.keySet().iterator().next().replace("'", "'\\''"));
  }

  private void save(ShapeHistory next) {
    if (next.equals(history)) {
      return;
    }
    ByteString bytes = ShapeBytes.of(next);
    if (bytes.size() > Limits.VALUE_BYTES) {
      throw new CodeRefused(
          "the record of shapes would exceed %d MiB. Drop those of unused types with ./tenure deploy --forget TYPE"
              .formatted(Limits.VALUE_BYTES >> 20));
    }
    // A record that could not be read again would refuse all later code.
    var _ = read(() -> ShapeBytes.historyIn(bytes));
    state.put(ROW, bytes);
  }

  private static <T> T read(Supplier<T> reading) {
    try {
      return reading.get();
    } catch (IllegalArgumentException e) {
      throw new CodeRefused(e.getMessage(), e);
    }
  }
}
