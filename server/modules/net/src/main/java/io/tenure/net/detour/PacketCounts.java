package io.tenure.net.detour;

/** How many packets with data have reached a peer, and how many were lost on the way. */
public record PacketCounts(int delivered, int lost) {
  public static final PacketCounts NONE = new PacketCounts(0, 0);

  public PacketCounts plus(PacketCounts other) {
    return new PacketCounts(delivered + other.delivered, lost + other.lost);
  }

  /** It is right even if a count has wrapped around in between. */
  public PacketCounts since(PacketCounts earlier) {
    return new PacketCounts(delivered - earlier.delivered, lost - earlier.lost);
  }
}
