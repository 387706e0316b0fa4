package io.tenure.torture.cluster;

import java.util.Locale;

/** What a node does. */
public enum Role {
  EDGE,
  HOST,
  STORE,
  COORDINATOR;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
