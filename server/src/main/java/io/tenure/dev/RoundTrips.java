package io.tenure.dev;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The pretend distance between each pair of regions, keyed like {@code a-b}. */
record RoundTrips(Map<String, Integer> millisByPair) {
  private static final List<String> PAIRS = List.of("a-b", "a-c", "b-c");

  static RoundTrips parse(String option) throws CannotStart {
    if (!option.matches("\\d{1,4},\\d{1,4},\\d{1,4}")) {
      throw new CannotStart(
          "--rtt takes three round trips in whole ms, for a-b, a-c and b-c (like 30,80,150), not '%s'"
              .formatted(option));
    }
    String[] millis = option.split(",", -1);
    var millisByPair = new LinkedHashMap<String, Integer>();
    for (int i = 0; i < millis.length; i++) {
      millisByPair.put(PAIRS.get(i), Integer.parseInt(millis[i]));
    }
    return new RoundTrips(millisByPair);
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
      String beside = DevSites.regionBeside(site);
      for (String region : Layout.REGIONS) {
        int onward =
            millisByPair.getOrDefault(
                beside + "-" + region, millisByPair.getOrDefault(region + "-" + beside, 0));
        all.put(region + "-" + site, millisOf(site) + onward);
      }
    }
    return new RoundTrips(all);
  }

  /** As a node's {@code --rtt} takes them. */
  String asNodeOption() {
    return millisByPair.entrySet().stream()
        .map(pair -> pair.getKey() + "=" + pair.getValue())
        .collect(joining(","));
  }
}
