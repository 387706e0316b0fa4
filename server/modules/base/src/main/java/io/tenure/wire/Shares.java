package io.tenure.wire;

import com.google.protobuf.ByteString;
import java.util.BitSet;

/**
 * Divides names into a fixed number of shares. Hosts are given their objects a share at a time.
 * Edges, hosts and shards all work out a name's share, so every node and every version must agree
 * on it.
 */
public final class Shares {
  /** Enough to spread one host's load over a few dozen loops to within about a tenth. */
  public static final int COUNT = 1024;

  /** How many objects and keys together one {@link Look} may name. */
  public static final int MOST_NAMES_PER_LOOK = 256;

  private Shares() {}

  /** The language defines a string's hash code, and the string remembers it. */
  public static int of(String object) {
    return ofHash(object.hashCode());
  }

  public static int ofHash(int nameHash) {
    return Math.floorMod(Hashes.mix(nameHash), COUNT);
  }

  /** A share goes to one of a host's loops as a whole, so that one tenancy can be its heir. */
  public static int loopOf(int share, int loops) {
    return share % loops;
  }

  /** A new set with every share. */
  public static BitSet all() {
    var all = new BitSet(COUNT);
    all.set(0, COUNT);
    return all;
  }

  /** A set of shares as messages carry it, with one bit for each. */
  public static ByteString encode(BitSet shares) {
    return ByteString.copyFrom(shares.toByteArray());
  }

  /** Bits beyond the last share are dropped. */
  public static BitSet decode(ByteString bits) {
    int length = Math.min(bits.size(), COUNT / Byte.SIZE);
    return BitSet.valueOf(bits.substring(0, length).toByteArray());
  }
}
