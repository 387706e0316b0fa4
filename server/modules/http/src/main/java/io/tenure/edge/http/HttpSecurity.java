package io.tenure.edge.http;

import java.util.Optional;
import java.util.function.Supplier;

/** All that protects a node's HTTP port, apart from its {@link OriginPolicy}. */
public record HttpSecurity(
    Optional<Supplier<ServerCertificate>> certificate, AccessControl access, ClientLimits limits) {
  public static final HttpSecurity OPEN =
      new HttpSecurity(
          Optional.empty(),
          new AccessControl(Optional.empty(), Optional.empty(), ClientLimits.DEFAULTS),
          ClientLimits.DEFAULTS);
}
