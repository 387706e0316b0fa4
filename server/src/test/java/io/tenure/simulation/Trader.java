package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Sends, calls and starts effects, and keeps a diary of all of it. A token names each piece of
 * work.
 */
public final class Trader extends DurableObject {
  /** What the effects of this thread's simulation have done to the outside world. */
  static final ThreadLocal<List<Visit>> OUTSIDE = ThreadLocal.withInitial(ArrayList::new);

  record Visit(String object, String token, String key, long epoch) {}

  public record Note(String owner, String kind, String token, String detail) {}

  /** A resend gives it the same key, so only its time tells that a lost turn has started it. */
  record Errand(String object, String token, Instant started) implements Effect {
    @Override
    public String run(Context context) throws IOException, InterruptedException {
      OUTSIDE
          .get()
          .add(new Visit(object, token, context.key() + " at " + started, context.epoch()));
      context.emit(token);
      if (token.startsWith("refuse")) {
        throw new Rejected("declined", "no");
      } else if (token.startsWith("break")) {
        throw new IOException("the service is down");
      }
      return token + "!";
    }
  }

  private final DurableLog<Note> diary = log("diary", Note.class);

  public void post(String to, List<String> tokens) {
    for (String token : tokens) {
      note("sent", token, to);
      if (token.startsWith("misname")) {
        trader(to).send("nothing", Map.of("token", token));
      } else {
        trader(to).send(Trader::take, token);
      }
    }
  }

  public void postAndReject(String to, List<String> tokens) {
    post(to, tokens);
    startEffect(new Errand(name(), tokens.getFirst(), now()));
    throw new Rejected("rolled back");
  }

  public void take(String token) {
    if (token.startsWith("consult")) {
      trader("oracle").call(Trader::advise, token, now());
    }
    note("received", token, callingObject().orElseThrow().name());
    if (token.startsWith("refuse")) {
      throw new Rejected("declined", "no");
    } else if (token.startsWith("break")) {
      throw new IllegalStateException("a bug");
    }
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    note("returned", message.argument("token", String.class), message.failure().code());
  }

  /**
   * Calls along the path. It passes on its latest token, so that one which was not durable shows.
   */
  public long relay(String token, List<String> path, String seen, Optional<String> seenAbove) {
    String allSeen = seenAbove.orElse("") + "/" + seen;
    long hops = 1;
    if (!path.isEmpty()) {
      String latest = diary.last(1).stream().map(Note::token).findAny().orElse("");
      List<String> rest = path.subList(1, path.size());
      ObjectRef<Trader> next = trader(path.getFirst());
      hops +=
          (isIndependent(token) ? next.independently() : next)
              .call(
                  "relay",
                  Map.of("token", token, "path", rest, "seen", latest, "seenAbove", allSeen))
              .as(Long.class);
    }
    note("relayed", token, isIndependent(token) ? allSeen : "");
    if (!seen.isEmpty()) {
      note("saw", seen, callingObject().orElseThrow().name());
    }
    return hops;
  }

  /** Only an independent call can outlive a lost write of its caller, and so give that away. */
  static boolean isIndependent(String token) {
    return token.startsWith("independent");
  }

  /** The time differs in each attempt at the calling turn. */
  public void advise(String token, Instant time) {
    note("relayed", token, time.toString());
  }

  /** Leaves a token that differs each time it runs, so a resend cannot make up for a lost write. */
  public void stamp() {
    note("stamped", "stamp at " + now(), "");
  }

  public void consultLater(String token) {
    note("alarm set", token, "");
    setAlarm(token, now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    trader("oracle").call(Trader::advise, alarm.name(), now());
    if (alarm.attempt() == 1) {
      throw new Rejected("once more");
    }
    note("rang", alarm.name(), "");
  }

  public void start(String token) {
    Instant started = now();
    note("started", token, startEffect(new Errand(name(), token, started)) + " at " + started);
  }

  @Override
  protected void onEffect(EffectResult result) {
    String outcome =
        result.failure().map(Failure::code).orElseGet(() -> result.value().as(String.class));
    note("finished", ((Errand) result.effect()).token(), outcome);
  }

  /** Deletes the object, and sends its diary to the archive in the same turn. */
  public void wipe() {
    trader("archive").send(Trader::keep, diary());
    deleteObject();
  }

  public void keep(List<Note> notes) {
    notes.forEach(diary::append);
  }

  @ReadOnly
  public List<Note> diary() {
    return diary.last(Integer.MAX_VALUE);
  }

  private ObjectRef<Trader> trader(String name) {
    return object(Trader.class, name);
  }

  private void note(String kind, String token, String detail) {
    diary.append(new Note(name(), kind, token, detail));
  }
}
