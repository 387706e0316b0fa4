package io.tenure.bench.workload;

import java.net.URI;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The regions, numbered in the order of their names, and the floors that their distances set. */
public final class Geography {
  private static final Pattern PAIR = Pattern.compile("(.+-.+)=(\\d+(\\.\\d+)?)");
  private static final Pattern LIST = Pattern.compile("\\d+(\\.\\d+)?(,\\d+(\\.\\d+)?)*");

  private final List<String> names;
  private final long[][] roundTripNanos;
  private final long[] nearestNanos;
  private final Map<URI, Integer> siteMillis;

  /**
   * Takes the regions that are known, and any others that the round trips name.
   *
   * @param roundTrips in ms: {@code a-b=30,a-c=80,b-c=150}, or {@code 30,80,150} in that order of
   *     pairs, or empty for no distance at all
   */
  public static Geography of(Collection<String> knownRegions, String roundTrips) {
    NavigableSet<String> names = new TreeSet<>(knownRegions);
    Map<String, Double> millis = new HashMap<>();
    if (LIST.matcher(roundTrips).matches()) {
      readList(roundTrips.split(",", -1), names, millis);
    } else if (!roundTrips.isEmpty()) {
      readPairs(roundTrips.split(",", -1), names, millis);
    }
    return new Geography(List.copyOf(names), millis);
  }

  private static void readList(
      String[] list, NavigableSet<String> names, Map<String, Double> millis) {
    for (char letter = 'a'; pairs(names.size()) < list.length; letter++) {
      names.add(String.valueOf(letter));
    }
    if (pairs(names.size()) != list.length) {
      throw new IllegalArgumentException(
          "the regions %s need %d round trips".formatted(names, pairs(names.size())));
    }
    int next = 0;
    for (String from : names) {
      for (String to : names.tailSet(from, false)) {
        millis.put(from + "-" + to, Double.valueOf(list[next++]));
      }
    }
  }

  private static void readPairs(
      String[] pairs, NavigableSet<String> names, Map<String, Double> millis) {
    for (String pair : pairs) {
      Matcher matcher = PAIR.matcher(pair);
      if (!matcher.matches()) {
        throw new IllegalArgumentException("'%s' is not a round trip like a-b=30".formatted(pair));
      }
      millis.put(matcher.group(1), Double.valueOf(matcher.group(2)));
      // Names with dashes of their own cannot be told apart here, and must be known already.
      String[] ends = matcher.group(1).split("-", -1);
      if (ends.length == 2) {
        names.addAll(List.of(ends));
      }
    }
  }

  private static int pairs(int regions) {
    return regions * (regions - 1) / 2;
  }

  private Geography(List<String> names, Map<String, Double> millis) {
    this.names = names;
    this.siteMillis = Map.of();
    roundTripNanos = new long[names.size()][names.size()];
    for (int from = 0; from < names.size() && !millis.isEmpty(); from++) {
      for (int to = from + 1; to < names.size(); to++) {
        String pair = name(from) + "-" + name(to);
        Double trip = millis.getOrDefault(pair, millis.get(name(to) + "-" + name(from)));
        if (trip == null) {
          throw new IllegalArgumentException("no round trip is given for " + pair);
        }
        roundTripNanos[from][to] = (long) (trip * 1e6);
        roundTripNanos[to][from] = roundTripNanos[from][to];
      }
    }
    nearestNanos = IntStream.range(0, names.size()).mapToLong(this::findNearestNanos).toArray();
  }

  private Geography(Geography regions, Map<URI, Integer> siteMillis) {
    this.names = regions.names;
    this.roundTripNanos = regions.roundTripNanos;
    this.nearestNanos = regions.nearestNanos;
    this.siteMillis = Map.copyOf(siteMillis);
  }

  /** Takes the edges that lie apart from any store, each with its round trip to its region. */
  public Geography withSites(Map<URI, Integer> millisByEdge) {
    return new Geography(this, millisByEdge);
  }

  /** What calling through this edge adds to the floors below. It is 0 unless it is at a site. */
  public int siteMillis(URI edge) {
    return siteMillis.isEmpty() ? 0 : siteMillis.getOrDefault(edge, 0);
  }

  private long findNearestNanos(int home) {
    return IntStream.range(0, names.size())
        .filter(other -> other != home)
        .mapToLong(other -> roundTripNanos[home][other])
        .min()
        .orElse(0);
  }

  public int size() {
    return names.size();
  }

  public String name(int region) {
    return names.get(region);
  }

  /** A read has to reach the home, and nothing else. */
  public long readFloorNanos(int client, int home) {
    return roundTripNanos[client][home];
  }

  public long writeFloorNanos(int client, int home) {
    return roundTripNanos[client][home] + nearestNanos[home];
  }

  public long deliveryFloorNanos(int writer, int home, int subscriber) {
    return (roundTripNanos[writer][home] + roundTripNanos[home][subscriber]) / 2
        + nearestNanos[home];
  }
}
