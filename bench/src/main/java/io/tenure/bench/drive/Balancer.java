package io.tenure.bench.drive;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Stands in for a load balancer: an edge that refuses a connection is out until its {@code
 * /readyz/edge} passes. Any thread may call it.
 */
final class Balancer {
  private static final Duration CHECK_EVERY = Duration.ofMillis(500);

  private final Set<URI> out = ConcurrentHashMap.newKeySet();

  boolean isOut(URI edge) {
    return !out.isEmpty() && out.contains(edge);
  }

  void refusedBy(URI edge) {
    if (out.add(edge)) {
      Thread.startVirtualThread(() -> takeBackOnceReady(edge));
    }
  }

  private void takeBackOnceReady(URI edge) {
    do {
      LockSupport.parkNanos(CHECK_EVERY.toNanos());
    } while (!isReady(edge));
    out.remove(edge);
  }

  private static boolean isReady(URI edge) {
    try {
      var check =
          (HttpURLConnection) edge.resolve("/readyz/edge").toURL().openConnection(Proxy.NO_PROXY);
      check.setConnectTimeout((int) CHECK_EVERY.toMillis());
      check.setReadTimeout((int) CHECK_EVERY.toMillis());
      int status = check.getResponseCode();
      check.disconnect();
      return status == HttpURLConnection.HTTP_OK;
    } catch (IOException e) {
      return false;
    }
  }
}
