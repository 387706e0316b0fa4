package io.tenure.runtime.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Stands for all that a connection keeps of a database when it forgets the pages: the schema with
 * its root pages, the settings of FTS5 tables, and the planner's statistics. Databases with equal
 * hashes can therefore take turns on one connection, unless they have virtual tables.
 *
 * @param settingsPages the roots of the tables that hold those settings and statistics
 */
record Fingerprint(ByteString hash, List<Integer> settingsPages) {
  static Fingerprint read(Function<String, List<Object[]>> query) {
    MessageDigest digest = sha256();
    List<Object[]> schema = query.apply("SELECT name, rootpage, type, sql FROM sqlite_schema");
    add(schema, digest);
    add(query.apply("PRAGMA schema_version"), digest);
    Set<String> settingsOfVirtualTables =
        schema.stream()
            .filter(row -> row[2].equals("table") && row[1].equals(0L))
            .map(row -> row[0] + "_config")
            .collect(toSet());
    List<Integer> settingsPages = new ArrayList<>();
    for (Object[] row : schema) {
      String name = (String) row[0];
      if (row[2].equals("table")
          && (settingsOfVirtualTables.contains(name) || name.startsWith("sqlite_stat"))) {
        settingsPages.add(Math.toIntExact((Long) row[1]));
        add(query.apply("SELECT * FROM \"" + name.replace("\"", "\"\"") + "\""), digest);
      }
    }
    return new Fingerprint(
        ByteString.copyFrom(digest.digest(), 0, Schema.FINGERPRINT_BYTES), settingsPages);
  }

  boolean haveSettingsChangedIn(Database database) {
    return !settingsPages.isEmpty() && settingsPages.stream().anyMatch(database::hasWritten);
  }

  private static void add(List<Object[]> rows, MessageDigest digest) {
    digest.update((rows.size() + ";").getBytes(UTF_8));
    for (Object[] row : rows) {
      for (Object value : row) {
        String text =
            value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
        digest.update((text.length() + ":" + text).getBytes(UTF_8));
      }
    }
  }

  static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
