package io.tenure.simulation;

import com.google.protobuf.Message;
import io.tenure.wire.Answer;
import io.tenure.wire.Question;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** What one node has sent and received, together, since the meter was made. */
final class Meter {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final World world;
  private final long sinceNanos;
  private final Set<String> peers = new HashSet<>();
  private final Map<String, Integer> byKind = new HashMap<>();
  private long messages;
  private long packets;
  private long bytes;
  private long second;
  private int packetsThisSecond;
  private int mostPacketsInASecond;

  Meter(World world) {
    this.world = world;
    this.sinceNanos = world.nowNanos();
  }

  void count(String peer, Message message, boolean isNewPacket) {
    peers.add(peer);
    messages++;
    bytes += message.getSerializedSize();
    byKind.merge(kindOf(message), 1, Integer::sum);
    if (second != world.nowNanos() / SECOND_NANOS) {
      second = world.nowNanos() / SECOND_NANOS;
      packetsThisSecond = 0;
    }
    if (isNewPacket) {
      packets++;
      mostPacketsInASecond = Math.max(mostPacketsInASecond, ++packetsThisSecond);
    }
  }

  private static String kindOf(Message message) {
    return switch (message) {
      case Question question -> question.getKindCase().name();
      case Answer answer -> answer.getKindCase().name();
      default -> message.getDescriptorForType().getName();
    };
  }

  int peers() {
    return peers.size();
  }

  double messagesPerSecond() {
    return perSecond(messages);
  }

  double packetsPerSecond() {
    return perSecond(packets);
  }

  double bytesPerSecond() {
    return perSecond(bytes);
  }

  int mostPacketsInASecond() {
    return mostPacketsInASecond;
  }

  String commonestKinds() {
    return byKind.entrySet().stream()
        .sorted(Map.Entry.<String, Integer>comparingByValue().reversed())
        .limit(3)
        .map(kind -> "%s %.0f".formatted(kind.getKey(), perSecond(kind.getValue())))
        .collect(Collectors.joining(", "));
  }

  private double perSecond(long count) {
    return count * (double) SECOND_NANOS / (world.nowNanos() - sinceNanos);
  }
}
