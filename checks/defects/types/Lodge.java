import io.tenure.api.*;

/** Its methods behave differently in the test kit than on a cluster. */
public final class Lodge extends DurableObject {
  private final Cell<Long> charged = cell("charged", 0L);
  private final Cell<String> note = cell("note", "");
  private final Cell<Boolean> isBilled = cell("billed", false);

  public void bill() {
    setAlarm("bill", now());
  }

  /** The first attempt fails after its call. */
  @Override
  protected void onAlarm(Alarm alarm) {
    object(Lodge.class, "guest").call(Lodge::charge, 10L);
    if (alarm.attempt() == 1) {
      throw new Rejected("not yet");
    }
    isBilled.set(true);
  }

  public void charge(long amount) {
    charged.update(sum -> sum + amount);
  }

  @ReadOnly
  public long charged() {
    return charged.get();
  }

  @ReadOnly
  public boolean isBilled() {
    return isBilled.get();
  }

  public int note(String text) {
    note.set(text);
    return note.get().charAt(0);
  }
}
