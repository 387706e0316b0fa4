import io.tenure.api.*;
import java.util.*;

/** The methods and hooks that the further faults need, and that a ledger lacks. */
public final class Sundry extends DurableObject {
  /** The times are microseconds of the machine's monotonic clock. */
  public record Turn(String instance, long total, long from, long to) {}

  private final Cell<Long> total = cell("total", 0L);
  private final DurableMap<Integer> connects = map("connects", Integer.class);
  private final DurableMap<Boolean> here = map("here", Boolean.class);
  private final Cell<String> oddity = cell("oddity", "");
  private final String instance = UUID.randomUUID().toString();

  public Turn add(long by, String text) {
    long from = micros();
    emit(text);
    return new Turn(instance, total.update(old -> old + by), from, micros());
  }

  @ReadOnly
  public Turn look(long millis) throws InterruptedException {
    long from = micros();
    Thread.sleep(millis);
    return new Turn(instance, total.get(), from, micros());
  }

  @ReadOnly
  public String subject() { return caller().orElseThrow().subject(); }

  /** Calls the first of these objects with the rest. */
  public String chain(List<String> names) {
    if (names.isEmpty()) return "end";
    try {
      return object("sundry", names.getFirst()).call("chain", Map.of("names", names.subList(1, names.size()))).as(String.class);
    } catch (CallFailed failure) {
      if (!failure.code().equals("cycle")) throw failure;
      return "cycle";
    }
  }

  public void runAway(String how) throws InterruptedException {
    total.update(old -> old + 1000);
    switch (how) {
      case "loop" -> { while (micros() != 0) { Thread.onSpinWait(); } }
      case "block" -> Thread.sleep(Long.MAX_VALUE);
      case "exit" -> System.exit(1);
      case "recurse" -> runAway(how);
      default -> { for (List<byte[]> hoard = new ArrayList<>(); ; ) { hoard.add(new byte[1 << 20]); } }
    }
  }

  @Override
  protected void onConnect(Connection connection) {
    String visitor = connection.parameters().get("visitor");
    if (visitor != null) connects.put(visitor, connects.containsKey(visitor) ? 2 : 1);
  }

  public void whisper(String text, boolean fail) {
    sendTo(callingSocket().orElseThrow(), text);
    total.update(old -> old + 1);
    if (fail) {
      closeSocket(callingSocket().orElseThrow(), "wrong", "a turn that threw closed this");
      throw new Rejected("asked");
    }
  }

  @Override
  protected void onPresence(Presence change) {
    if (change.first()) here.clear();
    for (String id : change.joined()) here.put(id, true);
    for (String id : change.left()) here.remove(id);
    if (here.size() != change.count()) oddity.set(here.size() + " are here after " + change);
  }

  @ReadOnly
  public Map<String, Object> room() { return Map.of("connects", connects.all(), "here", here.all().size(), "oddity", oddity.get()); }

  private static long micros() { return System.nanoTime() / 1000; }
}
