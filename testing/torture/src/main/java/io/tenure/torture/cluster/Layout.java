package io.tenure.torture.cluster;

import static io.tenure.torture.cluster.Role.COORDINATOR;
import static io.tenure.torture.cluster.Role.EDGE;
import static io.tenure.torture.cluster.Role.HOST;
import static io.tenure.torture.cluster.Role.STORE;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** The processes of each of the three regions. */
public enum Layout {
  /** One process with every role. */
  COMBINED,
  /** An edge, two hosts, a store and a coordinator. */
  SEPARATED,
  /** The same with a second store, so that a lost one can be replaced. */
  SPARE,
  /** As {@link #COMBINED}, with a site beside each region. Only {@code --layout} chooses it. */
  SITES,

  /** As {@link #SITES}, but region a has two edges of their own, which can fail by themselves. */
  GATEWAYS;

  public boolean hasRolesApart() {
    return this == SEPARATED || this == SPARE;
  }

  boolean hasSites() {
    return this == SITES || this == GATEWAYS;
  }

  List<List<Role>> processesIn(String region) {
    return switch (this) {
      case COMBINED, SITES -> List.of(List.of(Role.values()));
      case GATEWAYS ->
          region.equals("a")
              ? List.of(List.of(HOST, STORE, COORDINATOR), List.of(EDGE), List.of(EDGE))
              : COMBINED.processesIn(region);
      case SEPARATED -> Stream.of(EDGE, HOST, HOST, STORE, COORDINATOR).map(List::of).toList();
      case SPARE -> Stream.of(EDGE, HOST, HOST, STORE, STORE, COORDINATOR).map(List::of).toList();
    };
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
