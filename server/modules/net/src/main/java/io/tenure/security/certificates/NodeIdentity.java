package io.tenure.security.certificates;

import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What a certificate says of the node that holds it. The region is part of this because a write is
 * safe only once it is in two regions, so a node must not be able to misstate its own.
 *
 * <p>Each fact is a URI among the certificate's subject alternative names, which any certificate
 * authority can issue: {@code tenure:node:a-1}, {@code tenure:region:a} and {@code
 * tenure:role:store}.
 */
public record NodeIdentity(String id, String region, Set<Role> roles) {
  public static final Set<Role> ALL_ROLES =
      Set.of(Role.EDGE, Role.HOST, Role.STORE, Role.COORDINATOR);

  private static final String NODE = "tenure:node:";
  private static final String REGION = "tenure:region:";
  private static final String ROLE = "tenure:role:";

  /** The tag of a URI among subject alternative names, from RFC 5280. */
  private static final Integer URI_TAG = 6;

  public static NodeIdentity of(NodeInfo node) {
    return new NodeIdentity(node.getId(), node.getRegion(), Set.copyOf(node.getRolesList()));
  }

  public static NodeIdentity of(X509Certificate certificate) throws CertificateException {
    List<String> uris = urisOf(certificate);
    Set<Role> roles =
        ALL_ROLES.stream()
            .filter(role -> uris.contains(ROLE + nameOf(role)))
            .collect(Collectors.toUnmodifiableSet());
    return new NodeIdentity(single(uris, NODE), single(uris, REGION), roles);
  }

  /** Whether a node with this certificate may describe itself so. It may use fewer roles. */
  public boolean covers(NodeInfo claimed) {
    return id.equals(claimed.getId())
        && region.equals(claimed.getRegion())
        && roles.containsAll(claimed.getRolesList());
  }

  List<String> uris() {
    List<String> uris = new ArrayList<>(List.of(NODE + id, REGION + region));
    roleNames().forEach(role -> uris.add(ROLE + role));
    return uris;
  }

  @Override
  public String toString() {
    return "%s (region %s; %s)".formatted(id, region, String.join(", ", roleNames()));
  }

  private List<String> roleNames() {
    return EnumSet.allOf(Role.class).stream()
        .filter(roles::contains)
        .map(NodeIdentity::nameOf)
        .toList();
  }

  private static String nameOf(Role role) {
    return role.name().toLowerCase(Locale.ROOT);
  }

  private static List<String> urisOf(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    return names == null
        ? List.of()
        : names.stream()
            .filter(name -> name.getFirst().equals(URI_TAG))
            .map(name -> (String) name.get(1))
            .toList();
  }

  private static String single(List<String> uris, String prefix) throws CertificateException {
    List<String> found = uris.stream().filter(uri -> uri.startsWith(prefix)).toList();
    if (found.size() != 1) {
      throw new CertificateException(
          "a node's certificate needs exactly one alternative name that starts with " + prefix);
    }
    return found.getFirst().substring(prefix.length());
  }
}
