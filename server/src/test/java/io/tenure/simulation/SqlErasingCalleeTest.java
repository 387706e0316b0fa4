package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.DurableObject;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a callee writes only to erase deleted data takes none of its transaction's room. */
class SqlErasingCalleeTest {
  private static final int CALLS = 20;
  private static final int ROWS_PER_CALL = 32;

  public static final class Mailbox extends DurableObject {
    public Mailbox() {
      sql().migrate(1, "CREATE TABLE mails (id INTEGER PRIMARY KEY, state TEXT, body TEXT)");
    }

    public void fill(int count, int bytes) {
      for (int i = 0; i < count; i++) {
        sql().execute("INSERT INTO mails VALUES (NULL, 'received', hex(randomblob(?)))", bytes / 2);
      }
    }

    public void archive(int part, int bytes) {
      sql()
          .execute(
              "UPDATE mails SET state = 'ARCHIVED' WHERE (id - 1) / ? = ?", ROWS_PER_CALL, part);
      fill(1, bytes);
    }

    public void archiveAll(int bytes) {
      for (int part = 0; part < CALLS; part++) {
        object(Mailbox.class, "x").call(Mailbox::archive, part, bytes);
      }
    }

    public void stamp(int bytes) {
      sql().execute("UPDATE mails SET state = hex(randomblob(4)) WHERE id <= ?", ROWS_PER_CALL);
      fill(1, bytes);
    }

    public void stampOften(int bytes) {
      for (int i = 0; i < 100; i++) {
        object(Mailbox.class, "x").call(Mailbox::stamp, bytes);
      }
    }

    public long addedBytes() {
      return sql()
          .query(
              Long.class,
              "SELECT coalesce(sum(length(body)), 0) FROM mails WHERE id > ?",
              ROWS_PER_CALL)
          .getFirst();
    }

    public long archived() {
      return sql()
          .query(Long.class, "SELECT count(*) FROM mails WHERE state = 'ARCHIVED'")
          .getFirst();
    }
  }

  private final Workbench bench = new Workbench(1, Mailbox.class);

  @Test
  void theCallsOwnWritesJustFit_theTurnIsSaved() {
    assertThat(archivedWhileEachCallAdds(800_000)).isEqualTo("640");
  }

  @Test
  void theCallsOwnWritesDoNotFit_nothingIsSaved() {
    assertThat(archivedWhileEachCallAdds(850_000)).isEqualTo("0");
  }

  /** See journal/bugs/erasing-lets-a-callee-exceed-its-limit.md. */
  @Test
  void callsThatEraseTheSamePagesDoNotFit_nothingIsSaved_expectedToFail() {
    assertThat(savedWhileEachOfMostCallsAdds(210_000)).isEqualTo("21000000");
  }

  @Test
  void callsExceedTheLimitByMoreThanTheyMayErase_nothingIsSaved() {
    assertThat(savedWhileEachOfMostCallsAdds(234_000)).isEqualTo("0");
  }

  private String savedWhileEachOfMostCallsAdds(int bytes) {
    bench.insist("mailbox/x", "fill", Map.of("count", ROWS_PER_CALL, "bytes", 1900));
    bench.insist("mailbox/admin", "stampOften", Map.of("bytes", bytes));
    bench.restartHosts();
    return bench.insist("mailbox/x", "addedBytes", Map.of()).value().toStringUtf8();
  }

  private String archivedWhileEachCallAdds(int bytes) {
    bench.insist("mailbox/x", "fill", Map.of("count", CALLS * ROWS_PER_CALL, "bytes", 1900));
    bench.insist("mailbox/admin", "archiveAll", Map.of("bytes", bytes));
    return bench.insist("mailbox/x", "archived", Map.of()).value().toStringUtf8();
  }
}
