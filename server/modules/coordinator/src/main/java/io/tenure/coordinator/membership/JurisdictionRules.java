package io.tenure.coordinator.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.cluster.Layout;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Generations;
import io.tenure.wire.Jurisdiction;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Which jurisdictions an operator may declare, and which drains they forbid. */
public record JurisdictionRules(Layout layout) {
  private static final int LEAST_REGIONS = 3;

  /** Each has about as many shards as the rest of its regions' objects. */
  private static final int MOST = 16;

  private static final int LONGEST_PREFIX_BYTES = 64;
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9-]{0,31}");

  /** Whether the map has all that is wished for. A wish without a prefix only adds regions. */
  public boolean isGranted(Jurisdiction wish) {
    return present(wish)
        .filter(it -> it.getRegionsList().containsAll(wish.getRegionsList()))
        .filter(it -> wish.getPrefix().isEmpty() || isSame(it, wish))
        .isPresent();
  }

  private static boolean isSame(Jurisdiction one, Jurisdiction other) {
    return one.getPrefix().equals(other.getPrefix())
        && Set.copyOf(one.getRegionsList()).equals(Set.copyOf(other.getRegionsList()));
  }

  /** For a wish that is not granted yet. */
  public Optional<String> objectionTo(Jurisdiction wish) {
    Optional<String> unknown =
        wish.getRegionsList().stream().filter(it -> !layout.regions().contains(it)).findFirst();
    if (!NAME.matcher(wish.getName()).matches()) {
      return Optional.of(
          "a jurisdiction's name is up to 32 small letters, digits and '-', and begins with a letter");
    } else if (unknown.isPresent()) {
      return Optional.of("each region must be one of " + layout.regions());
    } else if (wish.getPrefix().isEmpty()) {
      return present(wish).isPresent()
          ? Optional.empty()
          : Optional.of("there is no jurisdiction " + wish.getName());
    }
    return present(wish)
        .map(
            it ->
                "%s exists, with the prefix '%s' and the regions %s. It can only be extended"
                    .formatted(it.getName(), it.getPrefix(), it.getRegionsList()))
        .or(() -> objectionToPrefix(wish.getPrefix()))
        .or(() -> objectionToRegions(wish))
        .or(this::objectionDuringRestore);
  }

  /** A restore fixes each object's shard as it begins, and writes rows without regard to moves. */
  private Optional<String> objectionDuringRestore() {
    return Generations.awaitsRestore(layout.map())
            && !layout.map().getRestore().getBackup().isEmpty()
        ? Optional.of(
            "a restore has begun, and puts those objects outside. Finish it, and then declare the"
                + " jurisdiction, which brings them in. If they may never lie outside, start a new"
                + " cluster and declare it first")
        : Optional.empty();
  }

  private Optional<String> objectionToPrefix(String prefix) {
    if (prefix.getBytes(UTF_8).length > LONGEST_PREFIX_BYTES
        || prefix.chars().anyMatch(Character::isISOControl)) {
      return Optional.of(
          "a prefix has at most %d bytes, and no control character"
              .formatted(LONGEST_PREFIX_BYTES));
    } else if (prefix.startsWith("~")) {
      return Optional.of("a prefix may not begin with '~', as generated names do");
    }
    return layout.jurisdictions().all().stream()
        .filter(it -> it.getPrefix().startsWith(prefix) || prefix.startsWith(it.getPrefix()))
        .map(
            it ->
                "a name could then be in two jurisdictions, since %s has the prefix '%s'"
                    .formatted(it.getName(), it.getPrefix()))
        .findFirst();
  }

  private Optional<String> objectionToRegions(Jurisdiction wish) {
    if (layout.jurisdictions().all().size() >= MOST) {
      return Optional.of("a cluster has at most %d jurisdictions".formatted(MOST));
    }
    return lackIn(wish, "").map(lack -> "%s would have %s".formatted(wish.getName(), lack));
  }

  /** Why the node may not be drained, if a jurisdiction could not do without it. */
  public Optional<String> objectionToDrainOf(NodeInfo node) {
    return layout.jurisdictions().all().stream()
        .filter(it -> isNeeded(node, it))
        .findFirst()
        .map(
            it ->
                "without %s, jurisdiction %s would have %s. First start another node in one of %s"
                    .formatted(
                        node.getId(),
                        it.getName(),
                        lackIn(it, node.getId()).orElseThrow(),
                        it.getRegionsList()));
  }

  private boolean isNeeded(NodeInfo node, Jurisdiction jurisdiction) {
    return Stream.of(Role.STORE, Role.HOST)
        .anyMatch(
            role -> {
              long left = regionsWith(role, jurisdiction, node.getId());
              return left < regionsWith(role, jurisdiction, "")
                  && left < (role == Role.STORE ? LEAST_REGIONS : 1);
            });
  }

  private Optional<String> lackIn(Jurisdiction jurisdiction, String withoutNode) {
    if (regionsWith(Role.STORE, jurisdiction, withoutNode) < LEAST_REGIONS) {
      return Optional.of("stores in fewer than three regions");
    }
    return regionsWith(Role.HOST, jurisdiction, withoutNode) == 0
        ? Optional.of("no host")
        : Optional.empty();
  }

  private long regionsWith(Role role, Jurisdiction jurisdiction, String withoutNode) {
    return layout.map().getNodesList().stream()
        .filter(it -> it.getRolesList().contains(role) && layout.isServing(it.getId()))
        .filter(it -> !it.getId().equals(withoutNode))
        .map(NodeInfo::getRegion)
        .filter(jurisdiction.getRegionsList()::contains)
        .distinct()
        .count();
  }

  /** There must be no objection to the wish. */
  public ClusterMap granting(Jurisdiction wish) {
    ClusterMap.Builder map = layout.map().toBuilder();
    Jurisdiction.Builder granted =
        map.getJurisdictionsBuilderList().stream()
            .filter(it -> it.getName().equals(wish.getName()))
            .findFirst()
            .orElseGet(
                () ->
                    map.addJurisdictionsBuilder()
                        .setName(wish.getName())
                        .setPrefix(wish.getPrefix()));
    Set<String> regions = new TreeSet<>(granted.getRegionsList());
    regions.addAll(wish.getRegionsList());
    granted.clearRegions().addAllRegions(regions);
    return map.build();
  }

  private Optional<Jurisdiction> present(Jurisdiction wish) {
    return layout.jurisdictions().named(wish.getName());
  }
}
