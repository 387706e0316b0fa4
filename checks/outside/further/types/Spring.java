import io.tenure.api.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;

/** Streams, steps and timers, for streams.js. */
public class Spring extends DurableObject {
  private final DurableLog<String> entries = log("entries", String.class);

  /** Each step draws a value, which it emits and the effect then streams. It leaves a trace when its work begins, and when it has returned. */
  public record Pour(String id) implements Effect {
    @Override
    public String run(Context context) throws Exception {
      var whole = new StringBuilder();
      for (int i = 0; i < 6; i++) {
        String step = id + "/" + i;
        String value = context.step(step, String.class, () -> {
          trace(context, "began " + step + " -");
          String drawn = Long.toString(ThreadLocalRandom.current().nextLong(1L << 40), 36);
          context.emit("step " + step + " " + drawn);
          Thread.sleep(150);
          if (ThreadLocalRandom.current().nextInt(50) == 0) throw new IllegalStateException("as planned");
          return drawn;
        });
        trace(context, "returned " + step + " " + value);
        context.write(value + ";");
        whole.append(value).append(";");
      }
      return whole.toString();
    }

    private static void trace(Context context, String line) throws Exception {
      Files.writeString(Path.of(context.config("traces"), "..", "steps"), line + " " + context.epoch() + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }
  }

  @KeepsInstance
  public static final class TimedSpring extends Spring {
    /** Sets a timer, and then throws if the id ends in an exclamation mark. */
    public void later(String id, long millis) {
      long due = now().toEpochMilli() + millis;
      note("set " + id);
      turnScheduler().schedule(() -> note("fired " + id + " " + (now().toEpochMilli() - due)), millis, TimeUnit.MILLISECONDS);
      if (id.endsWith("!")) throw new Rejected("asked");
    }
  }

  @Override
  protected WebResponse onRequest(WebRequest request) {
    if (request.method().equals("GET")) return WebResponse.events(0);
    note("started " + request.text());
    return streamOf(startEffect(new Pour(request.text())), "text/plain");
  }

  @Override
  protected void onEffect(EffectResult result) {
    note("ended " + ((Pour) result.effect()).id() + " " + (result.failure().isPresent() ? "failed" : result.value().as(String.class)));
  }

  void note(String entry) {
    entries.append(entry);
    emit(entry);
  }

  @ReadOnly
  public List<String> all() { return entries.range(0, entries.size()); }

  @ReadOnly
  public long last() { return lastEvent(); }
}
