import io.tenure.api.*;
import java.time.*;
import java.util.*;

public final class Club extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class);
  private final Cell<Long> due = cell("due", 0L);

  private ObjectRef<Club> peer(String role) { return object(Club.class, name().split("-")[0] + "-" + role); }
  @ReadOnly public List<String> lines() { return lines.last(1000); }
  public void work(long millis) throws InterruptedException { due.set(1L); Thread.sleep(millis); }

  /** The bank charges whichever object asks, as in "Who is calling" of docs/messages.md. */
  @Internal public String charge(long amount) {
    String line = callingObject().orElseThrow().toString().replaceAll(".*-(\\w+).*", "$1") + " pays " + amount;
    lines.append(line);
    return line + ", receipt " + lines().size();
  }

  public String payFee() { return peer("bank").independently().call(Club::charge, 10L); }

  private void book() { peer("books").within(Duration.ofSeconds(1)).call(Club::work, 0L); }

  /** A member that is busy is passed over. */
  public List<String> collect(List<String> members) {
    List<String> receipts = new ArrayList<>();
    for (String member : members) {
      try {
        receipts.add(member + ": " + peer(member).within(Duration.ofSeconds(1)).call(Club::payFee));
      } catch (CallFailed e) {
        receipts.add(member + ": later");
      }
    }
    book();
    return receipts;
  }

  /** Catches nothing. Only the order of the set differs between JVMs. */
  public List<String> collectSet(List<String> members) {
    List<String> receipts = new ArrayList<>();
    for (String member : Set.copyOf(members)) {
      receipts.add(member + ": " + peer(member).call(Club::payFee));
      if (receipts.size() == members.size() / 2) peer("books").call(Club::work, 0L);
    }
    return receipts;
  }

  /** Tries through an agent, and otherwise pays by itself. */
  public String order() {
    peer("diary").independently().call(Club::work, 0L);
    String receipt = peer("agent").call(Club::askSupplier);
    if (receipt.isEmpty()) receipt = payFee();
    book();
    return receipt;
  }

  public String askSupplier() {
    try {
      return peer("supplier").within(Duration.ofMillis(400)).call(Club::supply);
    } catch (CallFailed e) {
      peer("diary").call(Club::work, 1800L);
      return "";
    }
  }

  public String supply() throws InterruptedException {
    peer("diary").independently().call(Club::lines);
    Thread.sleep(800);
    return payFee();
  }

  /** Sets the one alarm for the time that is stored. */
  public void plan(boolean cancelsFirst) {
    if (due.get() == 0) due.set(now().toEpochMilli());
    if (cancelsFirst) clearAlarm("fee");
    setAlarm("fee", Instant.ofEpochMilli(due.get()));
  }

  /** Rings three times for one time, if the object's name says so. */
  @Override protected void onAlarm(Alarm alarm) {
    String receipt = payFee();
    book();
    lines.append(receipt + " " + randomId());
    if (name().endsWith("-thrice") && lines().size() < 3) setAlarm(alarm.name(), alarm.time());
  }

  @ReadOnly public String id() { return randomId(); }
  public void drawLater() { peer("club").send(Club::draw); }
  public void draw() {
    for (int i = 0; i < 3; i++) lines.append(peer("bank").independently().call(Club::id));
  }
  public List<String> ids(int depth) {
    List<String> ids = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      ids.add(randomId() + " own of " + name() + " " + i);
      ids.add(peer("bank").independently().call(Club::id) + " read by " + name() + " " + i);
      if (depth > 0) ids.addAll(peer("d" + depth).call(Club::ids, depth - 1));
      if (depth > 0) ids.addAll(peer("i" + depth + name().split("-")[1]).independently().call(Club::ids, 0));
    }
    return ids;
  }
}
