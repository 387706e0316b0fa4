package io.tenure.edge.http;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.KeepsInstance;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.WeakHashMap;

/** A kept instance that changes what it is told to, and then ends its run as it is told to. */
@KeepsInstance
public final class Tally extends DurableObject {
  static final int TIMER_SECONDS = 30;

  /** All from FIELD on add one to the field. */
  public enum Change {
    NOTHING,
    DERIVED_COUNT,
    FIELD,
    TIMER,
    WRITE
  }

  public enum Ending {
    SUCCESS,
    REDIRECT,
    ERROR,
    REJECTION,
    FAILURE
  }

  /** The count of runs shows whether code has run, and whether the instance is the same. */
  public record Seen(long runs, long field, long written, long fired) {}

  private final Cell<Long> written = cell("written", 0L);
  private final Cell<Long> fired = cell("fired", 0L);
  private final DurableMap<Long> entries = map("entries", Long.class);
  private final Map<String, List<Change>> gathered = Map.of("all", new ArrayList<>());

  /** It is static, so that counting a run is no change of an instance's fields. */
  private static final Map<Tally, Long> RUNS = Collections.synchronizedMap(new WeakHashMap<>());

  private Object extra;

  public Tally() {
    // A constructor's timer is no change of the turn that happens to construct it.
    var _ = turnScheduler().schedule(() -> {}, Integer.MAX_VALUE, SECONDS);
  }

  public void open() {
    entries.put("first", 1L);
  }

  /** Gives it a field of which no snapshot can be sure. */
  public void hold(boolean isLarge) {
    extra = isLarge ? new long[20_000] : new Random(1);
  }

  public boolean holdsAnything() {
    return extra != null;
  }

  public int act(Change change, Ending ending) {
    RUNS.merge(this, 1L, Long::sum);
    if (change.compareTo(Change.FIELD) >= 0) {
      gathered.get("all").add(change);
    }
    switch (change) {
      case NOTHING, FIELD -> {}
      case DERIVED_COUNT -> entries.size();
      case TIMER -> {
        var _ = turnScheduler().schedule(() -> fired.update(n -> n + 1), TIMER_SECONDS, SECONDS);
      }
      case WRITE -> written.update(n -> n + 1);
    }
    return switch (ending) {
      case SUCCESS -> 200;
      case REDIRECT -> 302;
      case ERROR -> 401;
      case REJECTION -> throw new Rejected("no");
      case FAILURE -> throw new IllegalStateException("as asked");
    };
  }

  /** The headers say what to do, as a signature would. */
  @Override
  @Public
  protected WebResponse onRequest(WebRequest request) {
    String id = randomId();
    Change change = Change.valueOf(request.header("Change").orElseThrow());
    return WebResponse.text(
        act(change, Ending.valueOf(request.header("Ending").orElseThrow())), "id " + id);
  }

  @ReadOnly
  public Seen seen() {
    return new Seen(
        RUNS.getOrDefault(this, 0L), gathered.get("all").size(), written.get(), fired.get());
  }

  /** Calls the tally "x" as a part of its own turn. */
  public static final class Teller extends DurableObject {
    public void open() {
      emit("open");
    }

    @Override
    @Public
    protected WebResponse onRequest(WebRequest request) {
      tell(Change.valueOf(request.text()), /* rollsBack= */ false);
      return WebResponse.empty(request.header("Forged").isPresent() ? 401 : 200);
    }

    public void tell(Change change, boolean rollsBack) {
      object(Tally.class, "x").call(Tally::act, change, Ending.SUCCESS);
      if (rollsBack) {
        throw new Rejected("no");
      }
    }
  }
}
