import io.tenure.api.*;
import java.util.List;

public final class Diary extends DurableObject {
  private final Cell<Long> charges = cell("charges", 0L);

  public Diary() {
    sql().migrate(1, "CREATE VIRTUAL TABLE notes USING fts5(text); CREATE TABLE codes AS SELECT hex(randomblob(8)) AS code");
  }

  public void add(long id, String text) { sql().execute("INSERT INTO notes (rowid, text) VALUES (?, ?)", id, text); }
  public void remove(long id) { sql().execute("DELETE FROM notes WHERE rowid = ?", id); }
  public void verify() { sql().execute("INSERT INTO notes (notes) VALUES ('integrity-check')"); }
  @ReadOnly public List<Long> found() { return sql().query(Long.class, "SELECT rowid FROM notes('common') ORDER BY 1"); }
  @ReadOnly public String code() { return sql().query(String.class, "SELECT code FROM codes").getFirst(); }

  public long charge() { return charges.update(it -> it + 1); }
  @ReadOnly public long charges() { return charges.get(); }
  public void bill() { setAlarm("bill", now()); }

  @Override
  protected void onAlarm(Alarm alarm) {
    object(Diary.class, name() + ".card").independently("charge").call(Diary::charge);
    if (alarm.attempt() < 3) throw new IllegalStateException("not yet");
    charge();
  }
}
