package io.tenure.security.tokens;

import com.nimbusds.jwt.JWTClaimsSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Says whether a token with a good signature is meant for this cluster, and which of its claims
 * grant access to objects. Identity providers differ in both.
 *
 * <p>In OAuth, {@code scope} is what an application has asked for, and not what its user may do.
 * With their default settings, Auth0, Okta, Entra, Cognito and Keycloak give an application's
 * scopes to any user who asks. So in a token that names an application, only the claims that an
 * administrator assigns count by default. A token that names none has come from the cluster's own
 * backend, which chose its {@code scope}.
 *
 * @param issuer the "iss" that a token must have, or null for any
 * @param audience whom a token must be for, or null
 * @param areKeysShared whether the keys are known to sign tokens for other services too. If there
 *     is no audience, a token that names any is then refused
 * @param scopeClaims the only claims that grant access, or none for the defaults
 */
public record ClaimRules(
    String issuer, String audience, boolean areKeysShared, List<String> scopeClaims) {
  /** Where providers name the application to which they have issued a token. */
  private static final List<String> APPLICATION_CLAIMS =
      List.of("azp", "client_id", "cid", "appid");

  private static final List<String> REQUESTED_CLAIMS = List.of("scope", "scp");

  /** Those of Auth0, Cognito and Keycloak. */
  private static final List<String> ASSIGNED_CLAIMS =
      List.of("permissions", "cognito:groups", "realm_access.roles");

  /** Keycloak puts this into every user's token, so it says nothing of whom the token is for. */
  private static final String KEYCLOAK_AUDIENCE = "account";

  /** A token with no audience of its own, as from Cognito or Clerk, is for its application. */
  void checkAudience(JWTClaimsSet claims) throws InvalidTokenException {
    List<String> named = claims.getAudience();
    boolean namesNone = named.stream().allMatch(it -> isAddedByKeycloak(it, claims));
    if (audience == null) {
      if (areKeysShared && !named.isEmpty()) {
        throw new InvalidTokenException(
            "the token is not accepted: it names an audience, and this edge has no --jwt-audience");
      }
    } else if (!named.contains(audience)
        && !(namesNone && audience.equals(applicationOf(claims)))) {
      throw new InvalidTokenException("the token is not accepted: it is for another audience");
    }
  }

  /** Keycloak names each client in which the user has a role, except the one that has asked. */
  private static boolean isAddedByKeycloak(String audience, JWTClaimsSet claims) {
    return KEYCLOAK_AUDIENCE.equals(audience)
        || valueAt(claims, "resource_access", audience, "roles") != null;
  }

  /** Whether a token with these claims, whoever has signed it, presents itself as one of ours. */
  boolean pointToThisCluster(JWTClaimsSet claims) {
    if (!scopesOf(claims).isEmpty()) {
      return true;
    }
    try {
      checkAudience(claims);
    } catch (InvalidTokenException _) {
      return false;
    }
    return issuer == null ? audience != null : issuer.equals(claims.getIssuer());
  }

  Scopes scopesOf(JWTClaimsSet claims) {
    List<Object> granting =
        scopeClaims.isEmpty() ? grantingByDefault(claims) : valuesOf(claims, scopeClaims);
    return new Scopes(granting.stream().flatMap(ClaimRules::words).toList());
  }

  /** What the token's holder is told of an object that it may not reach. */
  String whyOutOfScope(JWTClaimsSet claims) {
    String fact = "the token has no scope for this object";
    if (!scopeClaims.isEmpty()) {
      return fact + " in " + String.join(" or ", scopeClaims);
    } else if (isOfUncheckedTenant(claims) && claims.getClaim("roles") != null) {
      return fact + ". Its 'roles' count only if the edge has --jwt-issuer";
    } else if (mayHaveChosenItsScope(claims)) {
      return fact
          + ". It was issued to an application, so its 'scope' is only what that asked for. Assign"
          + " permissions or roles at the provider, or see --jwt-scope-claim";
    }
    return fact;
  }

  private List<Object> grantingByDefault(JWTClaimsSet claims) {
    List<String> names = new ArrayList<>(ASSIGNED_CLAIMS);
    if (!isOfUncheckedTenant(claims)) {
      names.add("roles");
    }
    if (!mayHaveChosenItsScope(claims)) {
      names.addAll(REQUESTED_CLAIMS);
    }
    List<Object> granting = new ArrayList<>(valuesOf(claims, names));
    if (audience != null) {
      granting.add(valueAt(claims, "resource_access", audience, "roles"));
    }
    return granting;
  }

  /** Auth0 gives a machine this subject, and only the scopes that it has been granted. */
  private static boolean mayHaveChosenItsScope(JWTClaimsSet claims) {
    Object application = applicationOf(claims);
    return application != null
        && !(claims.getSubject().equals(application + "@clients")
            && Objects.equals(claims.getClaim("gty"), "client-credentials"));
  }

  /** Entra signs for all tenants with the same keys, and anybody can assign roles in their own. */
  private boolean isOfUncheckedTenant(JWTClaimsSet claims) {
    return issuer == null && claims.getClaim("tid") != null;
  }

  private static Object applicationOf(JWTClaimsSet claims) {
    return APPLICATION_CLAIMS.stream()
        .map(claims::getClaim)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** A name with dots is a claim's own, such as a URL, or else a path into nested objects. */
  private static List<Object> valuesOf(JWTClaimsSet claims, List<String> names) {
    return names.stream()
        .map(
            name ->
                claims.getClaim(name) != null
                    ? claims.getClaim(name)
                    : valueAt(claims, name.split("\\.", -1)))
        .toList();
  }

  private static Object valueAt(JWTClaimsSet claims, String... path) {
    Object value = claims.getClaims();
    for (String name : path) {
      value = value instanceof Map<?, ?> members ? members.get(name) : null;
    }
    return value;
  }

  /** Providers differ: some give one string with spaces, and some a list. */
  private static Stream<String> words(Object claim) {
    return switch (claim) {
      case String text -> Stream.of(text.split(" ", -1));
      case List<?> list -> list.stream().filter(String.class::isInstance).map(String.class::cast);
      case null, default -> Stream.empty();
    };
  }
}
