package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The deepest JSON that fits in a value does not end the process. Long paths are a danger to every
 * version of SQLite. The blobs are one from 3.45 on, which {@code -Dtenure.sqlite} can name.
 */
class DeepJsonTest {
  private static final int BYTES = Limits.VALUE_BYTES - 100;

  private static final List<String> USES =
      List.of(
          "doc -> path",
          "doc ->> path",
          "json(doc)",
          "json_array(hex(zeroblob(500000)), doc)",
          "json_group_array(doc)",
          "json_array_length(doc, path)",
          "json_extract(doc, path)",
          "json_type(doc, path)",
          "json_remove(doc, path)",
          "json_replace(doc, path, 1)",
          "json_insert(doc, path, 1)",
          "\"JSON_set\"(doc, path, 1)",
          "json_valid(doc, 8)",
          "jsonb_patch('{}', doc)",
          "(SELECT max(value) FROM json_each(doc))",
          "(SELECT key FROM json_each(doc, path))",
          "(SELECT key FROM json_tree(doc, path))");

  private record Input(Object document, String path) {}

  /**
   * Before 3.45, SQLite makes room for more nodes than this has, and then fills it by recursion.
   */
  private static final Input WIDE =
      new Input("{\"b\":[" + "0,".repeat(330_000) + "0]}", longestPathOf(".a"));

  static final class Statements {
    private Statements() {}

    public static void main(String[] arguments) {
      var desk = new SqlDesk();
      for (Input input :
          List.of(
              WIDE,
              new Input("{}", longestPathOf(".a")),
              new Input(nested(0xeb), longestPathOf("[0]")),
              new Input(nested(0xec, 0x17, 'a'), longestPathOf(".a")),
              new Input(overlapping(0xeb, 0x1b), longestPathOf("[0]")),
              new Input(overlapping(0xec, 0x17, 'a', 0xbc), longestPathOf(".a")))) {
        for (String use : USES) {
          String query = "SELECT " + use + " FROM (SELECT ? AS doc, ? AS path)";
          assertThat(desk.attempt(sql -> sql.execute(query, input.document, input.path)))
              .as(use)
              .isInstanceOfAny(Outcome.Returned.class, Outcome.Failed.class);
        }
      }
      for (String function : List.of("json_set", "json_insert")) {
        requireWholeOrFailed(desk, function + "('{}', ?, 1)", ".a", "{\"a\":}");
        requireWholeOrFailed(desk, function + "('[]', ?, 1)", "[0]", "[]");
      }
      System.out.println("still answers " + desk.query(String.class, "SELECT json_array(1)"));
    }

    /** Later versions of SQLite refuse so long a path, and earlier ones make every level. */
    private static void requireWholeOrFailed(SqlDesk desk, String call, String part, String level) {
      int depth = 100_000;
      List<Integer> lengths = new ArrayList<>();
      String query = "SELECT length(" + call + ")";
      Outcome outcome =
          desk.attempt(
              sql -> lengths.addAll(sql.query(Integer.class, query, "$" + part.repeat(depth))));
      if (outcome instanceof Outcome.Failed failed) {
        assertThat(failed.detail()).contains("too deep");
      } else {
        assertThat(lengths).containsExactly(depth * level.length() + 1);
      }
    }
  }

  static final class Schemas {
    private Schemas() {}

    public static void main(String[] arguments) {
      String insert = "INSERT INTO t (doc, path) VALUES (?, ?)";
      String path = "$" + ".a".repeat(300_000);
      for (String definition :
          List.of(
              "CREATE INDEX i ON t (json_set(doc, path, 1))",
              "ALTER TABLE t ADD COLUMN c CHECK (json_set(doc, path, 1))",
              "CREATE TRIGGER g AFTER INSERT ON t BEGIN SELECT json_set(new.doc, new.path, 1); END")) {
        var desk = new SqlDesk();
        desk.execute("CREATE TABLE t (doc, path)");
        desk.attempt(
            sql -> {
              sql.execute(definition);
              sql.execute(insert, WIDE.document, path);
            });
        desk.execute(definition);
        // The first failure closes its connection, so the second one meets a new connection.
        for (int i = 0; i < 2; i++) {
          desk.failureOf(sql -> sql.execute(insert, WIDE.document, path));
        }
      }
      System.out.println("all have failed");
    }
  }

  @Test
  void aStatementGetsTheDeepestJson_theProcessLives(@TempDir Path folder) throws IOException {
    assertThat(OwnJvm.outputOf(Statements.class, folder)).contains("still answers [[1]]");
  }

  @Test
  void onlyTheSchemaNamesTheFunction_theProcessLives(@TempDir Path folder) throws IOException {
    assertThat(OwnJvm.outputOf(Schemas.class, folder)).contains("all have failed");
  }

  @Test
  void jsonIsAsDeepAsTheManualAllows_itIsWrittenAndRead() {
    String query = "SELECT json_extract(json_patch('{}', json_set('{}', ?1, 7)), ?1)";

    assertThat(new SqlDesk().query(Long.class, query, "$" + ".a".repeat(500))).containsExactly(7L);
  }

  private static String longestPathOf(String part) {
    return "$" + part.repeat(BYTES / part.length());
  }

  /** Sound JSONB, in which each level has this kind, a size of four bytes and this label. */
  private static byte[] nested(int kind, int... label) {
    int levelBytes = 1 + Integer.BYTES + label.length;
    ByteBuffer blob = ByteBuffer.allocate(BYTES / levelBytes * levelBytes + 1);
    while (blob.remaining() > 1) {
      blob.put((byte) kind).putInt(blob.remaining() - Integer.BYTES);
      for (int each : label) {
        blob.put((byte) each);
      }
    }
    return blob.array();
  }

  /** Malformed JSONB that is deeper still, since each level claims to end after its parent. */
  private static byte[] overlapping(int kind, int... level) {
    ByteBuffer blob = ByteBuffer.allocate(BYTES);
    blob.put((byte) kind).putInt(blob.remaining() - Integer.BYTES);
    for (int i = 0; blob.hasRemaining(); i++) {
      blob.put((byte) level[i % level.length]);
    }
    return blob.array();
  }
}
