package io.tenure.admin;

import static java.util.stream.Collectors.joining;

import java.util.List;

/** Lists that stay short however large the cluster is. */
final class Words {
  static final int MOST_NAMED = 5;

  private Words() {}

  /** Like "group 3" or "groups 3, 4". */
  static String groups(List<Integer> ids) {
    return (ids.size() == 1 ? "group " : "groups ") + some(ids);
  }

  /** Like "1 object" or "3 objects". */
  static String counted(long count, String noun) {
    return count + " " + noun + (count == 1 ? "" : "s");
  }

  static String some(List<?> names) {
    String first = names.stream().limit(MOST_NAMED).map(String::valueOf).collect(joining(", "));
    return names.size() > MOST_NAMED
        ? first + " and " + (names.size() - MOST_NAMED) + " more"
        : first;
  }
}
