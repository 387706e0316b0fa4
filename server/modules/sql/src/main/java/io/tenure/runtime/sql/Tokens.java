package io.tenure.runtime.sql;

import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Cuts SQL into its parts, without the white space between them. Stored checksums rest on this. */
final class Tokens {
  /** A quoted text or name, a comment, a word, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile(
          "(?:'[^']*+')++|(?:\"[^\"]*+\")++|(?:`[^`]*+`)++|\\[[^\\]]*+\\]"
              + "|--[^\\n]*+|/\\*.*?(?:\\*/|\\z)"
              + "|[\\w$\\P{ASCII}&&[^\\uFEFF]]++|[^\\s\\uFEFF]",
          Pattern.DOTALL);

  private Tokens() {}

  static Stream<String> of(String sql) {
    return TOKEN.matcher(sql).results().map(MatchResult::group);
  }

  /** Keeps the white space. */
  static String replace(String sql, UnaryOperator<String> change) {
    return TOKEN.matcher(sql).replaceAll(it -> Matcher.quoteReplacement(change.apply(it.group())));
  }

  static boolean isComment(String token) {
    return token.startsWith("--") || token.startsWith("/*");
  }
}
