package io.tenure.testkit;

import java.util.HashMap;
import java.util.Map;

/** An HTTP request that can be sent to any node, any number of times. */
public record Call(String verb, String path, Map<String, String> headers, String body) {
  public static Call of(String verb, String path) {
    return new Call(verb, path, Map.of(), "");
  }

  public Call withBody(String newBody) {
    return new Call(verb, path, headers, newBody);
  }

  public Call withHeader(String name, String value) {
    var more = new HashMap<>(headers);
    more.put(name, value);
    return new Call(verb, path, Map.copyOf(more), body);
  }

  public Call withKey(String key) {
    return withHeader("Idempotency-Key", key);
  }

  public Call withHome(String region) {
    return withHeader("Tenure-Home", region);
  }

  // Makes a read depend on no clock. Off as it is for real clients: it took 37 to 87 ms, against 2
  // ms from the lease. Use it to test that path. See journal/leases.md.
  public Call byQuorum() {
    return withHeader("Tenure-Read", "quorum");
  }

  boolean isSafeToRepeat() {
    return verb.equals("GET") || headers.containsKey("Idempotency-Key");
  }
}
