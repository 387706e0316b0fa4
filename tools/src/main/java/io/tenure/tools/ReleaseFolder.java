package io.tenure.tools;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The steps of {@code deploy/release} that complete the folder which it packs. */
public final class ReleaseFolder {
  /** A link's text, and the relative path that it leads to. */
  private static final Pattern LINK =
      Pattern.compile("\\[([^\\[\\]]*)]\\(([^:#)\\s]+)(?:#[^)\\s]*)?\\)");

  private ReleaseFolder() {}

  /** Takes the checkout and the folder. */
  public static void main(String[] arguments) throws IOException {
    Path checkout = Path.of(arguments[0]);
    Path folder = Path.of(arguments[1]);
    var artifacts = new MavenArtifacts(checkout);
    artifacts.writeTo(folder.resolve("maven"), artifacts.version());
    artifacts.writeJavadocTo(folder.resolve("maven"), artifacts.version());
    try (Stream<Path> files = Files.walk(folder)) {
      for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
        unlinkWhatIsLeftOut(page, checkout.resolve(folder.relativize(page)));
      }
    }
  }

  /** The archive lacks Tenure's own source and tests, so links to those become plain text. */
  private static void unlinkWhatIsLeftOut(Path page, Path original) throws IOException {
    Matcher links = LINK.matcher(Files.readString(page));
    Files.writeString(
        page,
        links.replaceAll(
            link -> {
              boolean isLeftOut =
                  Files.exists(original.resolveSibling(link.group(2)))
                      && !Files.exists(page.resolveSibling(link.group(2)));
              return Matcher.quoteReplacement(isLeftOut ? link.group(1) : link.group());
            }));
  }
}
