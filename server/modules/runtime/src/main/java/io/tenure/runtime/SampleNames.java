package io.tenure.runtime;

import java.util.List;
import java.util.UUID;

/** Names for the object that a survey constructs. */
public final class SampleNames {
  /** A constructor may parse its name, so each is tried until it takes one. */
  public static final List<String> ALL =
      List.of("0", new UUID(0, 0).toString(), "2000-01-01", "0/0", "0:0", "0-0");

  private SampleNames() {}
}
