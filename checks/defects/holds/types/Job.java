import io.tenure.api.*;
import java.util.*;

/** Harmless work in the background. */
public final class Job extends DurableObject {
  /** Stands for a stream from another service: a piece every 50 ms. It allocates nothing. */
  record Stream() implements Effect {
    @Override public String run(Context context) throws Exception {
      for (int i = 0; i < 60; i++) Thread.sleep(50);
      return "done";
    }
  }
  /** Stands for one slow request. */
  record Wait(int millis) implements Effect {
    @Override public String run(Context context) throws Exception { Thread.sleep(millis); return "done"; }
  }
  /** Hazard's leak, at the pace of a download. */
  record Leak() implements Effect {
    @Override public String run(Context context) throws Exception {
      List<byte[]> kept = new LinkedList<>();
      System.getProperties().put(new Object(), kept);
      for (int i = 0; ; i++) { kept.add(new byte[8000]); if (i % 8 == 0) Thread.sleep(1); }
    }
  }
  public void leak() { startEffect(new Leak()); }
  private final Cell<Boolean> streams = cell("streams", false);
  private final Cell<Long> done = cell("done", 0L);
  public void stream() { streams.set(true); startEffect(new Stream()); }
  public void poll() { startEffect(new Wait(3000)); }
  @Override protected void onEffect(EffectResult result) { done.update(n -> n + 1); if (streams.get()) stream(); else poll(); }
  @ReadOnly public long done() { return done.get(); }
}
