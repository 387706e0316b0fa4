package io.tenure.dev;

import java.util.List;

/** One node of the local cluster, and where it listens. */
record DevNode(
    String id, String region, List<String> roles, int httpPort, int peerPort, boolean isSecure) {
  static final String LOOPBACK = "127.0.0.1";

  DevNode(String id, String region, List<String> roles, int httpPort, int peerPort) {
    this(id, region, roles, httpPort, peerPort, /* isSecure= */ false);
  }

  DevNode secured() {
    return new DevNode(id, region, roles, httpPort, peerPort, /* isSecure= */ true);
  }

  boolean has(String role) {
    return roles.contains(role);
  }

  String httpAddress() {
    return LOOPBACK + ":" + httpPort;
  }

  String peerAddress() {
    return LOOPBACK + ":" + peerPort;
  }

  String url() {
    return (isSecure ? "https://" : "http://") + httpAddress();
  }
}
