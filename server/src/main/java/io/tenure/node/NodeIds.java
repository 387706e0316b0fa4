package io.tenure.node;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;

/** Ids for nodes that were given none. */
final class NodeIds {
  private static final int REGION_CHARACTERS = 40;

  /** Among a thousand nodes of one kind, two are alike once in two million clusters. */
  private static final int RANDOM_DIGITS = 10;

  private NodeIds() {}

  /** Such as {@code eu-host-3f9a61c07b}. */
  static String madeUp(NodeOptions options) {
    String region =
        options.region.substring(0, Math.min(options.region.length(), REGION_CHARACTERS));
    String kind =
        options.roles.size() == 1
            ? options.roles.getFirst().name().toLowerCase(Locale.ROOT)
            : "node";
    String digits = HexFormat.of().toHexDigits(new SecureRandom().nextLong(), RANDOM_DIGITS);
    return String.join("-", region, kind, digits);
  }
}
