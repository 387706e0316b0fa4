import io.tenure.api.*;
import java.util.*;

/** A list whose subscribers follow it by its events. */
public final class Todo extends DurableObject {
  private final DurableLog<String> items = log("items", String.class);

  public void add(String item) {
    items.append(item);
    emit(item);
  }

  public void wipe() {
    deleteObject();
  }

  @ReadOnly
  public List<String> items() {
    return items.last(1000);
  }

  public void wipeOther(String list) {
    object(Todo.class, list).call(Todo::wipe);
  }

  public void addToOther(String list, String item) {
    object(Todo.class, list).call(Todo::add, item);
  }

  public void renewOther(String list, String item) {
    wipeOther(list);
    addToOther(list, item);
  }
}
