package io.tenure.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.net.Transport;
import io.tenure.wire.NodeInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;

/** Finds out which nodes are at the seed addresses, trying each until it answers. */
final class Seeds {
  private static final long FIRST_PAUSE_MILLIS = 100;
  private static final long LONGEST_PAUSE_MILLIS = 2000;

  private final List<String> addresses;
  private final Transport transport;
  private final ScheduledExecutorService timer;
  private final Map<String, NodeInfo> met = new ConcurrentHashMap<>();
  private final Map<String, String> failures = new ConcurrentHashMap<>();

  Seeds(List<String> addresses, Transport transport, ScheduledExecutorService timer) {
    this.addresses = addresses;
    this.transport = transport;
    this.timer = timer;
  }

  void start(NodeInfo self) {
    for (String address : addresses) {
      if (address.equals(self.getAddress())) {
        met.put(address, self);
      } else {
        meet(address, FIRST_PAUSE_MILLIS);
      }
    }
  }

  private void meet(String address, long pauseMillis) {
    transport
        .meet(address)
        .whenComplete(
            (node, failure) -> {
              if (failure == null) {
                met.put(address, node);
              } else {
                failures.put(address, String.valueOf(failure.getMessage()));
                long nextPauseMillis = Math.min(pauseMillis * 11 / 10, LONGEST_PAUSE_MILLIS);
                timer.schedule(() -> meet(address, nextPauseMillis), pauseMillis, MILLISECONDS);
              }
            });
  }

  int count() {
    return addresses.size();
  }

  Collection<NodeInfo> met() {
    return met.values();
  }

  List<String> silent() {
    return addresses.stream()
        .filter(address -> !met.containsKey(address))
        .map(this::withLastFailure)
        .toList();
  }

  private String withLastFailure(String address) {
    String failure = failures.get(address);
    return failure == null ? address : "%s (%s)".formatted(address, failure);
  }
}
