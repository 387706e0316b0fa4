package io.tenure.security.tokens;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.security.NoCredentialException;
import io.tenure.security.tokens.Scopes.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The operators' credentials. They are separate from clients' tokens, so that no mistake at the
 * identity provider can open the admin paths, and no outage there can close them.
 */
public final class AdminTokens {
  public static final AdminTokens NONE = new AdminTokens(List.of());

  private static final Pattern LINE = Pattern.compile("([!-~]{32,})(\\s+read-only)?");

  private record Entry(String token, Access access) {}

  private final List<Entry> entries;

  /** Made when first needed, since only a node with a certificate needs them. */
  private volatile Map<TokenKey, Access> keys;

  private AdminTokens(List<Entry> entries) {
    this.entries = entries;
  }

  /** Each line is a token, perhaps followed by "read-only". */
  public static AdminTokens in(Path file) throws IOException, GeneralSecurityException {
    List<String> lines = SecretFiles.checkedLinesOf(file);
    List<Entry> entries = entriesAmong(lines);
    if (entries.size() < lines.size()) {
      throw new GeneralSecurityException(
          "each line is a token of at least 32 characters, perhaps followed by 'read-only'");
    }
    if (entries.isEmpty()) {
      throw new NoCredentialException("it holds no token");
    }
    return new AdminTokens(entries);
  }

  /** Those of these tokens that a file still has, even if its other lines are malformed. */
  public AdminTokens stillIn(Path file) throws IOException {
    return new AdminTokens(
        entriesAmong(SecretFiles.linesOf(file)).stream().filter(entries::contains).toList());
  }

  private static List<Entry> entriesAmong(List<String> lines) {
    return lines.stream()
        .map(LINE::matcher)
        .filter(Matcher::matches)
        .map(it -> new Entry(it.group(1), it.group(2) == null ? Access.WRITE : Access.READ))
        .toList();
  }

  /** The key of each token, in the order of the file. */
  public Map<TokenKey, Access> keys() {
    if (keys == null) {
      Map<TokenKey, Access> made = new LinkedHashMap<>();
      entries.forEach(entry -> made.put(new TokenKey(entry.token()), entry.access()));
      keys = Collections.unmodifiableMap(made);
    }
    return keys;
  }

  /** How long this takes does not depend on how much of a token was guessed right. */
  public Access accessOf(String presented) {
    byte[] bytes = presented.getBytes(UTF_8);
    for (Entry entry : entries) {
      if (MessageDigest.isEqual(bytes, entry.token().getBytes(UTF_8))) {
        return entry.access();
      }
    }
    return Access.NONE;
  }
}
