package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which objects a token may read or write. Each scope is {@code read:TYPE/NAME} or {@code
 * write:TYPE/NAME}. The type may be a star, for any, and a star at the end of the name makes it a
 * prefix. Any other scope grants nothing, since a token may serve other systems too.
 */
public final class Scopes {
  private static final Pattern FORM = Pattern.compile("(read|write):(\\*|[^/*]+)/([^*]*)(\\*)?");

  /** Each level includes those before it. */
  public enum Access {
    NONE,
    READ,
    WRITE;

    public boolean includes(Access other) {
      return compareTo(other) >= 0;
    }
  }

  private record Grant(Access access, String type, String name, boolean isPrefix) {
    boolean covers(String object, int slash) {
      return (type.equals("*") || (type.length() == slash && object.startsWith(type)))
          && object.startsWith(name, slash + 1)
          && (isPrefix || object.length() == slash + 1 + name.length());
    }
  }

  /** The strongest come first. */
  private final List<Grant> grants;

  Scopes(Collection<String> scopes) {
    grants =
        scopes.stream()
            .flatMap(scope -> parse(scope).stream())
            .sorted(Comparator.comparing(Grant::access).reversed())
            .toList();
  }

  static boolean isWellFormed(String scope) {
    return parse(scope).isPresent();
  }

  boolean isEmpty() {
    return grants.isEmpty();
  }

  /** The object is "type/name". */
  public Access accessTo(String object) {
    int slash = object.indexOf('/');
    for (Grant grant : grants) {
      if (grant.covers(object, slash)) {
        return grant.access();
      }
    }
    return Access.NONE;
  }

  private static Optional<Grant> parse(String scope) {
    Matcher parts = FORM.matcher(scope);
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      // Names are percent-encoded as in a URL's path, where a plus sign stands for itself.
      String name = URLDecoder.decode(parts.group(3).replace("+", "%2B"), UTF_8);
      Access access = parts.group(1).equals("write") ? Access.WRITE : Access.READ;
      return Optional.of(new Grant(access, parts.group(2), name, parts.group(4) != null));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }
}
