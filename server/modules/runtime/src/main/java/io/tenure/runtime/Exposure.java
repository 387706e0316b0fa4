package io.tenure.runtime;

import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Where a type departs from the rule that clients with a scope may call all its methods, and nobody
 * else anything. The host enforces this, whatever language the type is written in.
 *
 * @param internalMethods those of the type's methods that only other objects may call
 * @param publicPaths the paths of its HTTP handler that need no scope. One that ends in a slash and
 *     a star stands for all below it
 * @param publicCreates whether a request to a public path may reach an object that does not exist
 */
public record Exposure(
    Set<String> internalMethods,
    boolean hasWebHandler,
    List<String> publicPaths,
    boolean publicCreates) {
  private static final Pattern PATH = Pattern.compile("/[!-~&&[^*?#]]*((?<=/)\\*)?");
  public static final Exposure USUAL = new Exposure(Set.of(), false, List.of(), false);

  public Exposure {
    internalMethods = Set.copyOf(internalMethods);
    publicPaths = List.copyOf(publicPaths);
    for (String path : publicPaths) {
      if (!PATH.matcher(path).matches()) {
        throw new ApplicationException(
            "a public path is like \"/webhook\" or \"/files/*\", and not \"" + path + "\"");
      }
    }
  }

  /** The path is compared as it was sent, so no other spelling of a private one is public. */
  public boolean isPublic(String path) {
    return publicPaths.stream()
        .anyMatch(
            it ->
                it.endsWith("*") ? path.regionMatches(0, it, 0, it.length() - 1) : path.equals(it));
  }
}
