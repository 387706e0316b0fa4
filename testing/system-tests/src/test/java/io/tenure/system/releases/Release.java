package io.tenure.system.releases;

import java.util.Arrays;

/** The earlier releases, oldest first. Each is named for what it added to the stored data. */
public enum Release {
  VALUES("0476bc1"),
  MESSAGES("d105f5d5"),
  CALL_LOGS("0af4bc01"),
  TRANSACTIONS("1dec419f"),
  DEPLOYS("ac941e04"),
  CHAINED_KEYS("02eea3b8"),
  ARCHIVES("a618a64b");

  private final String commit;

  Release(String commit) {
    this.commit = commit;
  }

  /** A set's name is a commit, which may be followed by a hyphen and a word. */
  public static Release ofSet(String name) {
    return Arrays.stream(values())
        .filter(release -> name.startsWith(release.commit))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException(name + " names no release"));
  }

  public String commit() {
    return commit;
  }

  public boolean has(Release feature) {
    return compareTo(feature) >= 0;
  }
}
