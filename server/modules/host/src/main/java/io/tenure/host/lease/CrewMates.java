package io.tenure.host.lease;

import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.Group;
import io.tenure.wire.Ping;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** The other hosts of this host's shards. Their answers to a ping say how they are. */
final class CrewMates {
  private CrewMates() {}

  /** Pings up to so many of them, chosen at random. */
  static void pingSome(Context context, int most) {
    String self = context.self().getId();
    List<String> others =
        new ArrayList<>(
            context.layout().groups(Group.Kind.SHARD).stream()
                .map(Group::getHostsList)
                .filter(hosts -> hosts.contains(self))
                .flatMap(List::stream)
                .filter(host -> !host.equals(self))
                .distinct()
                .toList());
    Collections.shuffle(others, context.random());
    others.stream()
        .limit(most)
        .forEach(host -> context.outbox().send(Address.host(host), Ping.getDefaultInstance()));
  }
}
