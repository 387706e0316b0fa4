package io.tenure.edge.routing;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Numbers the hosts that hints name, so that a hint holds no string. Any thread may use it.
 *
 * <p>Hosts come and go, and a redirect may name one that never was. So the numbers are used again
 * in turn. A hint with an old number then names the wrong host, which turns its call away.
 */
final class HostNumbers {
  static final int NONE = 0;
  static final int MOST_HOSTS = 1 << 14;

  private final Map<String, Integer> numbers = new HashMap<>();
  private volatile String[] names = {""};
  private int last;

  /** Empty for {@link #NONE}, and for a number that was never given. */
  String nameOf(int number) {
    String[] known = names;
    return number < known.length ? known[number] : "";
  }

  synchronized int numberOf(String host) {
    Integer known = host.isEmpty() ? Integer.valueOf(NONE) : numbers.get(host);
    if (known != null) {
      return known;
    }
    last = last % MOST_HOSTS + 1;
    String[] next = last < names.length ? names : Arrays.copyOf(names, last + 1);
    numbers.remove(next[last]);
    numbers.put(host, last);
    next[last] = host;
    names = next;
    return last;
  }
}
