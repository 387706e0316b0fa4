package io.tenure.wire;

import com.google.protobuf.ByteString;

/**
 * The two halves of a map's secret behind random ids. In the third format, edges and read-only
 * operators could read the first. So a cluster gets a second at the sixth format, and only work
 * that may have begun earlier goes on drawing from the first. Backups carry both as one value.
 */
public final class IdSecret {
  public static final int HALF_BYTES = 32;

  private IdSecret() {}

  public static boolean hasNewHalf(ClusterMap map) {
    return map.getIdSecret().size() == 2 * HALF_BYTES;
  }

  public static ByteString oldHalf(ClusterMap map) {
    return hasNewHalf(map) ? map.getIdSecret().substring(0, HALF_BYTES) : map.getIdSecret();
  }

  public static ByteString newHalf(ClusterMap map) {
    return map.getIdSecret().substring(HALF_BYTES);
  }

  /** The map with this as its new half, if it is due to get one. */
  public static ClusterMap renewed(ClusterMap map, ByteString fresh) {
    return map.getFormat() >= Formats.SIXTH && map.getIdSecret().size() == HALF_BYTES
        ? map.toBuilder().setIdSecret(map.getIdSecret().concat(fresh)).build()
        : map;
  }
}
