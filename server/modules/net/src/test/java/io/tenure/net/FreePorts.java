package io.tenure.net;

import io.tenure.testkit.Ports;
import java.util.ArrayList;
import java.util.List;

/**
 * Ports for tests that must know their address before they listen. One that the system had chosen
 * could be taken by some outgoing connection in the meantime.
 */
public final class FreePorts {
  private static final int USED_OF_A_BLOCK = 48;

  /** They stay reserved until the JVM ends. */
  private static final List<Ports> BLOCKS = new ArrayList<>();

  private static int count;

  private FreePorts() {}

  public static synchronized int next() {
    if (count % USED_OF_A_BLOCK == 0) {
      BLOCKS.add(Ports.reserve());
    }
    return BLOCKS.getLast().first() + count++ % USED_OF_A_BLOCK;
  }
}
