package io.tenure.system.law;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;

/** Keeps a text in every kind of state. */
public final class Patient extends DurableObject {
  public record Note(String text) {}

  private final Cell<String> name = cell("name", "");
  private final DurableMap<String> findings = map("findings", String.class);
  private final DurableLog<String> visits = log("visits", String.class, 1);

  public String admit(String text) {
    name.set(text);
    findings.put(text, text);
    visits.append(text);
    sql().execute("CREATE TABLE IF NOT EXISTS notes (text TEXT)");
    sql().execute("INSERT INTO notes VALUES (?)", text);
    emit(text);
    return text;
  }

  /** The object lives on without the text. */
  public void forget(String text) {
    name.set("anonymous");
    findings.remove(text);
    visits.append("forgotten");
    sql().execute("DELETE FROM notes WHERE text = ?", text);
    dropEvents();
    emit("forgotten");
  }

  /** The message fails, and so becomes a dead letter. */
  public void refer(String text) {
    object(Patient.class, "specialist").send(Patient::refuse, text);
  }

  @SuppressWarnings("DoNotCallSuggester") // Only a message calls it.
  public void refuse(String text) {
    throw new Rejected("no room for " + text);
  }

  /** The message stays under way for some seconds. */
  public void consult(String text) {
    object(Patient.class, "specialist").send(Patient::ponder, text);
  }

  public void ponder(String text) throws InterruptedException {
    Thread.sleep(3_000);
  }

  /** The message stays under way until the porter has a name. */
  public void queue(String text) {
    object(Patient.class, "porter").send(Patient::letIn, text);
  }

  public void letIn(String text) {
    if (name.get().isEmpty()) {
      throw new CallFailed("timeout", "nobody is there");
    }
  }

  /** The call to the porter finds the turn half done. */
  public void knock(String text) {
    object(Patient.class, "desk").independently("note").call(Patient::admit, text);
    object(Patient.class, "porter").call(Patient::letIn, text);
  }

  public void dismiss(String text) {
    closeSocket("no-such-socket", "discharged", text);
  }

  @ReadOnly
  public String whoIsIt() {
    return name.get();
  }
}
