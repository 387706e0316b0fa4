package io.tenure.wire;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The form of the address at which a node can be dialled. */
public final class NodeAddresses {
  private static final Pattern HOST_AND_PORT = Pattern.compile("[!-~]{1,255}:([0-9]{1,5})");
  private static final int HIGHEST_PORT = 65_535;

  private NodeAddresses() {}

  /** Whether it is HOST:PORT. The host need not exist. */
  public static boolean isWellFormed(String address) {
    Matcher parts = HOST_AND_PORT.matcher(address);
    return parts.matches() && Integer.parseInt(parts.group(1)) <= HIGHEST_PORT;
  }
}
