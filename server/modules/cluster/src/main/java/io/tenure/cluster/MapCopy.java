package io.tenure.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.micrometer.core.instrument.Counter;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.MapChange;
import io.tenure.wire.MapOffered;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's copy of the map, with the last changes to it, from which it brings others up to date.
 * Edges get changes of their own, between the maps that {@link IdSecrets} lets them see.
 */
final class MapCopy {
  private static final Logger log = LoggerFactory.getLogger(MapCopy.class);
  private static final int CHANGES_KEPT = 64;

  private final Context context;
  private final Consumer<ClusterMap> adopt;
  private final List<MapChange> changes = new ArrayList<>();
  private final Counter wholeMaps;
  private final Counter divergences;

  /** They end at the present version. They are worked out only once an edge has asked. */
  private final List<MapChange> edgesChanges = new ArrayList<>();

  private boolean servesEdges;
  private ByteString bytes;
  private boolean hasDiverged;

  MapCopy(Context context, Consumer<ClusterMap> adopt) {
    this.context = context;
    this.adopt = adopt;
    this.bytes = map().toByteString();
    this.wholeMaps = context.meters().counter("tenure.map.whole.copies");
    this.divergences = context.meters().counter("tenure.map.divergences");
    context.meters().gauge("tenure.map.version", this, MapCopy::version);
  }

  long version() {
    return map().getVersion();
  }

  /** The version that further changes can build on, or 0 if only a whole map will do. */
  long soundVersion() {
    return hasDiverged || lacksIdSecret(map()) ? 0 : version();
  }

  /** An edge that is restarted with a further role begins with such a map. */
  private boolean lacksIdSecret(ClusterMap map) {
    return map.getHidesIdSecret() && IdSecrets.isNeededBy(context.self());
  }

  /** What a node that has this version lacks. */
  MapOffered.Builder since(long theirs, boolean needsIdSecret) {
    servesEdges |= !needsIdSecret;
    MapOffered.Builder offer = MapOffered.newBuilder().setVersion(version());
    long behind = version() - theirs;
    if (behind <= 0 || (needsIdSecret && map().getHidesIdSecret())) {
      return offer;
    }
    List<MapChange> kept = needsIdSecret ? changes : edgesChanges;
    return theirs == 0 || behind > kept.size()
        ? offer.setMap(needsIdSecret ? map() : IdSecrets.hiddenIn(map()))
        : offer.addAllChanges(kept.subList(kept.size() - (int) behind, kept.size()));
  }

  /** Returns whether the offer led to a newer map. Several changes at once make only one. */
  boolean take(MapOffered offer) {
    long reached = version();
    for (MapChange change : offer.getChangesList()) {
      if (change.getVersion() == reached + 1 && apply(change)) {
        reached++;
      }
    }
    ClusterMap whole = offer.getMap();
    boolean isOurs = version() == 0 || whole.getCluster().equals(map().getCluster());
    boolean isBetter =
        whole.getVersion() > reached || (whole.getVersion() == reached && lacksIdSecret(map()));
    if (isOurs && isBetter && !lacksIdSecret(whole)) {
      wholeMaps.increment();
      changes.clear();
      edgesChanges.clear();
      bytes = whole.toByteString();
      hasDiverged = false;
      adopt.accept(whole);
    } else if (reached > version()) {
      adopt.accept(parse(bytes));
    } else {
      return false;
    }
    return true;
  }

  private boolean apply(MapChange change) {
    Optional<ByteString> next = MapChanges.apply(bytes, change);
    if (next.isEmpty()) {
      if (!hasDiverged) {
        log.warn("Change {} does not fit this node's map: fetching it whole", change.getVersion());
        divergences.increment();
      }
      hasDiverged = true;
      return false;
    }
    if (servesEdges) {
      ByteString before = IdSecrets.hiddenIn(parse(bytes)).toByteString();
      keep(MapChanges.between(before, IdSecrets.hiddenIn(parse(next.get()))), edgesChanges);
    }
    bytes = next.get();
    hasDiverged = false;
    keep(change, changes);
    return true;
  }

  private static void keep(MapChange change, List<MapChange> kept) {
    kept.add(change);
    if (kept.size() > CHANGES_KEPT) {
      kept.removeFirst();
    }
  }

  private static ClusterMap parse(ByteString bytes) {
    try {
      return ClusterMap.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ClusterMap map() {
    return context.layout().map();
  }
}
