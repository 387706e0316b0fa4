package io.tenure.dev;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The pretend distance between each pair of regions, keyed like {@code a-b}. */
record RoundTrips(List<String> regions, Map<String, Integer> millisByPair) {
  static RoundTrips parse(String option) throws CannotStart {
    return parse(option, Layout.USUAL_REGIONS);
  }

  /** The option is null if there are no distances. */
  static RoundTrips parse(String option, List<String> regions) throws CannotStart {
    List<String> pairs = new ArrayList<>();
    for (int i = 0; i < regions.size(); i++) {
      for (String other : regions.subList(i + 1, regions.size())) {
        pairs.add(regions.get(i) + "-" + other);
      }
    }
    List<String> millis =
        option == null ? Collections.nCopies(pairs.size(), "0") : List.of(option.split(",", -1));
    if (millis.size() != pairs.size() || !millis.stream().allMatch(it -> it.matches("\\d{1,4}"))) {
      throw new CannotStart(
          "--rtt takes %d round trips in whole ms, for %s (like 30,80,150 for three regions), not '%s'"
              .formatted(pairs.size(), String.join(", ", pairs), option));
    }
    var millisByPair = new LinkedHashMap<String, Integer>();
    for (int i = 0; i < pairs.size(); i++) {
      millisByPair.put(pairs.get(i), Integer.parseInt(millis.get(i)));
    }
    return new RoundTrips(regions, millisByPair);
  }

  boolean any() {
    return millisByPair.values().stream().anyMatch(millis -> millis > 0);
  }

  /** From a site to the region beside it. */
  int millisOf(String site) {
    return any() ? DevSites.millisOf(site) : 0;
  }

  /** The same, with the round trips from these sites to each region. */
  RoundTrips withSites(List<String> sites) {
    var all = new LinkedHashMap<>(millisByPair);
    for (String site : sites) {
      String beside = DevSites.regionBeside(site, regions);
      for (String region : regions) {
        int onward =
            millisByPair.getOrDefault(
                beside + "-" + region, millisByPair.getOrDefault(region + "-" + beside, 0));
        all.put(region + "-" + site, millisOf(site) + onward);
      }
    }
    return new RoundTrips(regions, all);
  }

  /** As a node's {@code --rtt} takes them. */
  String asNodeOption() {
    return millisByPair.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + pair.getValue())
        .collect(joining(","));
  }
}
