import io.tenure.api.*;
import java.util.*;

/** Puts a text into every place where an object can keep one. Each copy names its place, and ends in a dot. */
public final class Dossier extends DurableObject {
  public record Row(String text) {}

  public record Errand(String mark, boolean fails) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      context.emit(mark + "-progress.");
      context.step("first", String.class, () -> mark + "-step.");
      if (fails) {
        throw new Rejected("no", mark + "-effectfailure.");
      }
      return mark + "-effectvalue.";
    }
  }

  private final Cell<String> cell = cell("cell", "");
  private final Cell<Long> count = cell("count", 0L);
  private final DurableMap<String> map = map("map", String.class);
  private final DurableLog<String> log = log("log", String.class, 2);

  public String fill(String mark) {
    cell.set(mark + "-cell.");
    for (int i = 0; i < 2000; i++) {
      map.put(mark + "-mapkey." + i, mark + "-mapvalue.");
    }
    log.append(mark + "-log.");
    sql().execute("CREATE TABLE IF NOT EXISTS notes (text TEXT); CREATE INDEX IF NOT EXISTS byText ON notes (text)");
    for (int i = 0; i < 200; i++) {
      sql().execute("INSERT INTO notes VALUES (?)", (mark + "-sql.").repeat(1 + i * 3));
    }
    setAlarm(mark + "-alarm.", now().plusSeconds(86_400));
    emit(mark + "-event.");
    return mark + "-result.";
  }

  /** The object lives on without what fill has stored. */
  public void forget(String mark) {
    cell.set("");
    map.clear();
    log.append("one");
    log.append("two");
    sql().execute("DELETE FROM notes");
    clearAlarm(mark + "-alarm.");
    dropEvents();
  }

  public String note(String text) {
    return text + count.update(n -> n + 1);
  }

  public void reject(String text) {
    throw new Rejected("no", text);
  }

  public void fail(String text) {
    throw new IllegalStateException("failed");
  }

  public String call(String other, String text) {
    count.update(n -> n + 1);
    return object(Dossier.class, other).call(Dossier::note, text);
  }

  public String callAlone(String other, String text) {
    return object(Dossier.class, other).independently("once").call(Dossier::note, text);
  }

  public void send(String other, String method, String text) {
    object("dossier", other).send(method, Map.of("text", text));
  }

  public void runErrand(String mark, boolean fails) {
    startEffect(new Errand(mark, fails));
  }

  /** The alarm makes an independent call. */
  public void remind(String other, String text) {
    setAlarm("call " + other + " " + text, now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    String[] words = alarm.name().split(" ");
    callAlone(words[1], words[2]);
  }

  public void throwOut(String text) {
    closeSocket(callingSocket().orElseThrow(), "banned", text);
  }

  @Override
  protected void onText(String socket, String text) {
    setAttachment(socket, text + "-attachment.");
    sendText(socket, text + "-sent.");
  }

  @ReadOnly
  public String describe() {
    return cell.get() + " " + map.size() + " " + count.get();
  }

  @ReadOnly
  public long count() {
    return count.get();
  }
}
