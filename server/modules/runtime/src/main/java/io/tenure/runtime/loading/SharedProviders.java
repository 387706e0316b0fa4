package io.tenure.runtime.loading;

import java.security.Provider;
import java.security.Security;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Lets several versions of an application share the JDK's one list of security providers.
 *
 * <p>Each loader sees the JDK's providers and its own, so it registers its own as it would in a new
 * process. Of the providers with one name, the JDK's list holds the newest loader's. When that
 * loader goes, as after a rollback, the next newest one's takes its place. Any thread may use this.
 */
public final class SharedProviders {
  /** The position is that of {@link Security#insertProviderAt}. */
  private record Claim(JarLoader loader, String name, Provider provider, int position) {}

  private static final List<Claim> claims = new ArrayList<>();

  private SharedProviders() {}

  /** Null if the loader has none of this name. */
  public static synchronized Provider get(JarLoader loader, String name) {
    if (claimsTo(name).findAny().isPresent()) {
      return claimsTo(name)
          .filter(it -> it.loader.equals(loader))
          .map(Claim::provider)
          .findAny()
          .orElse(null);
    }
    Provider listed = Security.getProvider(name);
    // Older code may have added it by reflection, which leaves no claim.
    return listed == null || loader.isNewerThan(listed.getClass().getClassLoader()) ? null : listed;
  }

  public static synchronized Provider[] getAll(JarLoader loader) {
    return Arrays.stream(Security.getProviders())
        .map(it -> get(loader, it.getName()))
        .filter(Objects::nonNull)
        .toArray(Provider[]::new);
  }

  /**
   * Returns the name's position in the JDK's list, or -1 if the loader has such a provider already.
   */
  public static synchronized int insert(JarLoader loader, Provider provider, int position) {
    String name = provider.getName();
    if (get(loader, name) != null) {
      return -1;
    }
    claims.add(new Claim(loader, name, provider, position));
    listNewest(name);
    return Arrays.stream(Security.getProviders()).map(Provider::getName).toList().indexOf(name) + 1;
  }

  public static synchronized void remove(JarLoader loader, String name) {
    if (get(loader, name) != null) {
      claims.removeIf(it -> it.loader.equals(loader) && it.name.equals(name));
      listNewest(name);
    }
  }

  static synchronized void removeAllOf(JarLoader loader) {
    Stream.concat(
            claims.stream().filter(it -> it.loader.equals(loader)).map(Claim::name),
            Arrays.stream(Security.getProviders())
                .filter(it -> loader.equals(it.getClass().getClassLoader()))
                .map(Provider::getName))
        .toList()
        .forEach(name -> remove(loader, name));
  }

  @SuppressWarnings("ReferenceEquality") // Two versions' providers are equal as maps.
  private static void listNewest(String name) {
    Optional<Claim> newest =
        claimsTo(name).reduce((one, other) -> other.loader.isNewerThan(one.loader) ? other : one);
    if (Security.getProvider(name) != newest.map(Claim::provider).orElse(null)) {
      Security.removeProvider(name);
      newest.ifPresent(it -> Security.insertProviderAt(it.provider, it.position));
    }
  }

  private static Stream<Claim> claimsTo(String name) {
    return claims.stream().filter(it -> it.name.equals(name));
  }
}
