package io.tenure.edge.http;

import static java.util.stream.Collectors.toUnmodifiableSet;

import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The names under which a node may be addressed, as a defence against DNS rebinding. Besides those
 * that are listed, it has every name that a stranger cannot register: IP addresses, names without a
 * dot, and names under {@code .localhost}.
 *
 * @param listed may hold {@link OriginPolicy#ANY}
 * @param isComplete whether the node is known to have no other name. If not, only requests that may
 *     come from a page are held to the list
 */
public record HostNames(Set<String> listed, boolean isComplete) {
  /** For a node that listens on loopback, and has been told of no name. */
  public static final HostNames LOOPBACK = new HostNames(Set.of(), true);

  public HostNames {
    listed = listed.stream().map(HostNames::nameIn).collect(toUnmodifiableSet());
  }

  HostNames and(Set<String> more) {
    return new HostNames(
        Stream.concat(listed.stream(), more.stream()).collect(toUnmodifiableSet()), isComplete);
  }

  boolean accepts(String hostHeader, boolean isFromPage) {
    if (!isComplete && !isFromPage) {
      return true;
    }
    String name = nameIn(hostHeader);
    return NetUtil.isValidIpV4Address(name)
        || name.startsWith("[")
        || name.indexOf('.') < 0
        || name.endsWith(".localhost")
        || listed.contains(name)
        || listed.contains(OriginPolicy.ANY);
  }

  private static String nameIn(String hostAndPort) {
    int colon = hostAndPort.lastIndexOf(':');
    String name =
        colon > hostAndPort.lastIndexOf(']') ? hostAndPort.substring(0, colon) : hostAndPort;
    return name.toLowerCase(Locale.ROOT);
  }
}
