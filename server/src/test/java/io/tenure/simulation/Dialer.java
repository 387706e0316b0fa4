package io.tenure.simulation;

import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** Calls others in ways that are allowed, and in ways that are not. */
public final class Dialer extends DurableObject {
  private final Cell<Long> total = cell("total", 0L);

  public long add(long by) {
    if (by < 0) {
      throw new Rejected("negative", "only more", Map.of("by", by));
    }
    return total.update(n -> n + by);
  }

  @ReadOnly
  public long get() {
    return total.get();
  }

  public long addOnce(String to, long by) {
    return dialer(to).call(Dialer::add, by);
  }

  public List<Long> addTwice(String to, long by) {
    return List.of(dialer(to).call(Dialer::add, by), dialer(to).call(Dialer::add, by));
  }

  public long addTheTime(String to) {
    return dialer(to).call(Dialer::add, now().toEpochMilli());
  }

  public long addAtRandom(String to) {
    return dialer(to).call(Dialer::add, UUID.randomUUID().getLeastSignificantBits() >>> 2);
  }

  public long writeThenCall(String to, boolean writes) {
    total.set(7L);
    return writes ? dialer(to).call(Dialer::add, 1L) : dialer(to).call(Dialer::get);
  }

  @ReadOnly
  public long readThenCall(String to, boolean writes) {
    return writes ? dialer(to).call(Dialer::add, 1L) : dialer(to).call(Dialer::get);
  }

  /** Returns the code of the first call along the path that failed, or "ok". */
  public String along(List<String> path, long millis) {
    try {
      return path.isEmpty()
          ? "ok"
          : dialer(path.getFirst())
              .within(Duration.ofMillis(millis))
              .call(Dialer::along, path.subList(1, path.size()), millis);
    } catch (CallFailed failed) {
      return failed.code() + ": " + failed.getMessage();
    }
  }

  public String byName(String type, String method) {
    try {
      return object(type, "x").call(method, Map.of()).toString();
    } catch (CallFailed failed) {
      return failed.code();
    }
  }

  @ReadOnly
  public String who() {
    return callingObject().map(ObjectRef::toString).orElse("a client") + " " + caller();
  }

  private ObjectRef<Dialer> dialer(String name) {
    return object(Dialer.class, name);
  }
}
