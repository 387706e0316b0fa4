import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** Chains of calls that an alarm, a message or a hook begins. Each link passes on its state, a read and the time, and notes what it passed and got. */
public final class Saga extends DurableObject {
  public record Job(String id, List<String> path, int waitMillis, String pad) {}

  public record Note(int times, long order, String given, String passed, String got) {}

  record Draw(Job job) implements Effect {
    @Override
    public Object run(Context context) { return UUID.randomUUID().toString(); }
  }

  private final Cell<Long> turns = cell("turns", 0L);
  private final DurableMap<Job> jobs = map("jobs", Job.class);
  private final DurableMap<Note> notes = map("notes", Note.class);

  public long begin(String kind, Job job, String receiver) {
    switch (kind) {
      case "alarm" -> { jobs.put(job.id, job); setAlarm(job.id, now().plusMillis(100)); }
      case "message" -> object(Saga.class, receiver).send(Saga::receive, job, false);
      case "bounce" -> object(Saga.class, receiver).send(Saga::receive, job, true);
      case "effect" -> startEffect(new Draw(job));
      default -> {}
    }
    return turns.update(n -> n + 1);
  }

  public void receive(Job job, boolean refuses) {
    if (refuses) throw new Rejected("as asked");
    step(job, "message");
  }

  @Override
  protected void onAlarm(Alarm alarm) { step(jobs.get(alarm.name()), "alarm"); }

  @Override
  protected void onUndelivered(Undelivered message) {
    Job job = message.argument("job", Job.class);
    if (message.argument("refuses", Boolean.class)) step(job, "bounce");
    else notes.put("returned " + job.id, new Note(1, 0, message.failure().detail(), "", ""));
  }

  @Override
  protected void onEffect(EffectResult result) { step(((Draw) result.effect()).job, result.value().as(String.class)); }

  public String step(Job job, String given) {
    String passed = "", got = "";
    if (!job.path.isEmpty()) {
      passed = turns.get() + " " + object(Saga.class, "ticker").call(Saga::turns) + " " + now() + " " + given.hashCode();
      var rest = new Job(job.id, job.path.subList(1, job.path.size()), job.waitMillis, "");
      got = object(Saga.class, job.path.getFirst()).within(Duration.ofMillis(job.waitMillis)).call(Saga::step, rest, passed);
    }
    Note earlier = notes.get(job.id);
    long order = turns.update(n -> n + 1);
    notes.put(job.id, new Note(earlier == null ? 1 : earlier.times + 1, order, given, passed, got));
    return name() + " " + order;
  }

  @ReadOnly
  public long turns() { return turns.get(); }

  @ReadOnly
  public Map<String, Note> notes() { return notes.all(); }
}
