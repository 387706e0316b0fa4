package io.tenure.wire;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What one version of the map says of jurisdictions. No prefix begins another. */
public record Jurisdictions(List<Jurisdiction> all) {
  /** Stands for a jurisdiction's name where there is none. */
  public static final String NONE = "";

  public static Jurisdictions in(ClusterMapOrBuilder map) {
    return new Jurisdictions(List.copyOf(map.getJurisdictionsList()));
  }

  public Optional<Jurisdiction> named(String name) {
    return all.stream().filter(it -> it.getName().equals(name)).findFirst();
  }

  public boolean isInForce(String name) {
    return named(name).filter(it -> it.getStage() != Jurisdiction.Stage.OPENING).isPresent();
  }

  /** The jurisdiction whose shards should have this object, or {@link #NONE}. */
  public String of(String object) {
    for (int i = 0; i < all.size(); i++) {
      Jurisdiction each = all.get(i);
      if (each.getStage() != Jurisdiction.Stage.OPENING
          && ObjectNames.hasPrefix(object, each.getPrefix())) {
        return each.getName();
      }
    }
    return NONE;
  }

  /** Whether a node in this region may store or run the objects of that jurisdiction. */
  public boolean allows(String jurisdiction, String region) {
    return jurisdiction.equals(NONE)
        || named(jurisdiction).filter(it -> it.getRegionsList().contains(region)).isPresent();
  }

  /** The names of all, and {@link #NONE} before them. */
  public List<String> namesWithNone() {
    return Stream.concat(Stream.of(NONE), all.stream().map(Jurisdiction::getName)).toList();
  }
}
