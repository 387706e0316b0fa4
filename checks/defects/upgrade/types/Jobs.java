import io.tenure.api.*;
import java.nio.file.*;
import java.time.*;

public final class Jobs {
  record Mail(String gate, String name) implements Effect {
    public String run(Context context) throws Exception { while (!Files.exists(Path.of(gate))) Thread.sleep(200); Files.writeString(Path.of(gate), name + " ", StandardOpenOption.APPEND); return ""; }
  }

  //BEGIN
  public static final class Job extends DurableObject {
    public void pay() { object(Till.class, name()).send(Till::receive); deleteObject(); }
    public void mail() { startEffect(new Mail(config("gate"), name())); deleteObject(); }
    @Override protected void onUndelivered(Undelivered message) { object(Till.class, "refunds").send(Till::receive); }
  }
  //END

  public static final class Till extends DurableObject {
    private final Cell<Integer> n = cell("n", 0);
    public void receive() { object(Till.class, name() + "-gate").within(Duration.ofMillis(1000)).call(Till::block); if (name().startsWith("no")) throw new Rejected("no", "no"); n.update(x -> x + 1); }
    public void block() throws Exception { if (!Files.exists(Path.of(config("gate")))) Thread.sleep(1200); }
    @ReadOnly public int get() { return n.get(); }
    @ReadOnly public String secret() { return config("secret"); }
  }
}
