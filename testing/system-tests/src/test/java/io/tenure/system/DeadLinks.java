package io.tenure.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the relative links in Markdown pages that lead to no file, or to no heading in it. */
public final class DeadLinks {
  private static final Pattern NOT_SOURCE = Pattern.compile("target|node_modules|\\..*");
  private static final Pattern FENCED = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ +(.*)");

  /** An inline link's target, or a reference's. */
  private static final Pattern LINK =
      Pattern.compile("(?m)(?:]\\(|^\\[[^]^]+]: +)([^)\\s:]+)(?:[)\\s]|$)");

  private DeadLinks() {}

  /** Each as its page and its target. */
  public static List<String> under(Path folder) throws IOException {
    var dead = new ArrayList<String>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.sorted().toList()) {
        String name = entry.getFileName().toString();
        if (name.endsWith(".md")) {
          dead.addAll(in(entry));
        } else if (Files.isDirectory(entry) && !NOT_SOURCE.matcher(name).matches()) {
          dead.addAll(under(entry));
        }
      }
    }
    return dead;
  }

  private static List<String> in(Path page) throws IOException {
    var dead = new ArrayList<String>();
    String prose = withoutBlocks(page).replaceAll("`[^`\\n]*`", "");
    for (MatchResult link : LINK.matcher(prose).results().toList()) {
      String[] parts = URLDecoder.decode(link.group(1).replace("+", "%2B"), UTF_8).split("#", 2);
      Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
      boolean namesHeading = parts.length == 2 && target.toString().endsWith(".md");
      if (!Files.exists(target) || (namesHeading && !anchorsOf(target).contains(parts[1]))) {
        dead.add(page + ": " + link.group(1));
      }
    }
    return dead;
  }

  /** As GitHub makes them from the headings. */
  private static Set<String> anchorsOf(Path page) throws IOException {
    var anchors = new HashSet<String>();
    for (MatchResult heading : HEADING.matcher(withoutBlocks(page)).results().toList()) {
      String text = heading.group(1).strip().replaceAll("]\\([^)]*\\)", "");
      String plain =
          text.toLowerCase(Locale.ROOT).replaceAll("[^\\p{L}\\p{N} _-]", "").replace(' ', '-');
      String anchor = plain;
      for (int repeat = 1; !anchors.add(anchor); repeat++) {
        anchor = plain + "-" + repeat;
      }
    }
    return anchors;
  }

  private static String withoutBlocks(Path page) throws IOException {
    return FENCED.matcher(Files.readString(page)).replaceAll("");
  }
}
