package io.tenure.dev;

import java.util.List;
import java.util.stream.IntStream;

/**
 * The sites of a local cluster: s1, s2 and so on, each with one edge and nothing else. They lie
 * beside the regions in turn, and reach the other regions by way of their own.
 */
final class DevSites {
  private static final int LEAST_MILLIS = 2;
  private static final int MOST_MILLIS = 40;

  /** With this step even a few sites differ widely, and many sites have every distance. */
  private static final int STEP_MILLIS = 16;

  private DevSites() {}

  static List<String> names(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(number -> "s" + number).toList();
  }

  static boolean isSite(String place) {
    return place.matches("s[0-9]+");
  }

  static String regionBeside(String site, List<String> regions) {
    return regions.get(indexOf(site) % regions.size());
  }

  /** The round trip to that region, if the cluster has distances at all. */
  static int millisOf(String site) {
    int spread = MOST_MILLIS - LEAST_MILLIS + 1;
    int index = indexOf(site);
    return LEAST_MILLIS + (index * STEP_MILLIS + index / Layout.USUAL_REGIONS.size()) % spread;
  }

  private static int indexOf(String site) {
    return Integer.parseInt(site.substring(1)) - 1;
  }
}
