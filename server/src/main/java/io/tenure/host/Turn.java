package io.tenure.host;

import static io.tenure.host.StateCache.ORDER;

import com.google.protobuf.ByteString;
import io.tenure.app.Outcome;
import io.tenure.app.TurnState;
import io.tenure.wire.Entry;
import io.tenure.wire.Load;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * One attempt at one call. Its writes and events stay here until the activation commits them, so
 * rolling back is forgetting.
 */
final class Turn implements TurnState {
  /** A miss fetches its neighbours too, since a turn that reads one key often reads the next. */
  private static final int LEAST_TO_LOAD = 32;

  private final StateCache cache;
  private final long lastEventBefore;

  /** A null value is a deletion. */
  private final TreeMap<ByteString, ByteString> writes = new TreeMap<>(ORDER);

  private final List<ByteString> events = new ArrayList<>(0);
  private Load missing;
  private boolean calledOff;

  Turn(StateCache cache, long lastEventBefore) {
    this.cache = cache;
    this.lastEventBefore = lastEventBefore;
  }

  @Override
  public ByteString get(ByteString key) {
    if (writes.containsKey(key)) {
      return writes.get(key);
    }
    ByteString value = cache.get(key);
    if (value == null && !cache.knows(key)) {
      throw miss(key, END_OF_KEYS, 1, false);
    }
    return value;
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    if (limit <= 0 || ORDER.compare(from, to) >= 0) {
      return List.of();
    }
    ByteString knownFrom = downwards ? max(from, cache.knownDownFrom(to)) : from;
    ByteString knownTo = downwards ? to : min(to, cache.knownUpFrom(from));
    var found = merge(knownFrom, knownTo, limit, downwards);
    if (found.size() == limit || (knownFrom.equals(from) && knownTo.equals(to))) {
      return found;
    }
    int more = limit - found.size();
    throw downwards ? miss(from, knownFrom, more, true) : miss(knownTo, to, more, false);
  }

  /** The first entries of a known range, with this turn's writes laid over the cache. */
  private List<Map.Entry<ByteString, ByteString>> merge(
      ByteString from, ByteString to, int limit, boolean downwards) {
    NavigableMap<ByteString, ByteString> written = writes.subMap(from, true, to, false);
    NavigableMap<ByteString, ByteString> view = cache.between(from, to);
    if (!written.isEmpty()) {
      // Each write hides at most one stored entry, so this many are enough.
      var merged = new TreeMap<ByteString, ByteString>(ORDER);
      first(view, (long) limit + written.size(), downwards)
          .forEach(entry -> merged.put(entry.getKey(), entry.getValue()));
      written.forEach((key, value) -> merged.compute(key, (_, _) -> value));
      view = merged;
    }
    return first(view, limit, downwards);
  }

  private static List<Map.Entry<ByteString, ByteString>> first(
      NavigableMap<ByteString, ByteString> view, long limit, boolean downwards) {
    List<Map.Entry<ByteString, ByteString>> entries = new ArrayList<>();
    for (var entry : (downwards ? view.descendingMap() : view).entrySet()) {
      if (entries.size() == limit) {
        break;
      }
      entries.add(Map.entry(entry.getKey(), entry.getValue()));
    }
    return entries;
  }

  private NotLoaded miss(ByteString from, ByteString to, int limit, boolean downwards) {
    if (missing == null) {
      missing =
          Load.newBuilder()
              .setFrom(from)
              .setTo(to)
              .setLimit(Math.max(limit, LEAST_TO_LOAD))
              .setDownwards(downwards)
              .build();
    }
    return new NotLoaded();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    writes.put(key, value);
  }

  @Override
  public void delete(ByteString key) {
    writes.put(key, null);
  }

  @Override
  public long emit(ByteString json) {
    events.add(json);
    return lastEvent();
  }

  @Override
  public long lastEvent() {
    return lastEventBefore + events.size();
  }

  /** The lease had run out when the turn was about to start, so the call is still to be run. */
  Outcome callOff() {
    calledOff = true;
    return new Outcome.Failed("the turn was called off");
  }

  boolean wasCalledOff() {
    return calledOff;
  }

  /** What to fetch before running the call again. If not null, the outcome means nothing. */
  Load missing() {
    return missing;
  }

  List<Entry> writes() {
    List<Entry> entries = new ArrayList<>(writes.size());
    writes.forEach(
        (key, value) -> {
          Entry.Builder entry = Entry.newBuilder().setKey(key);
          entries.add((value == null ? entry : entry.setValue(value)).build());
        });
    return entries;
  }

  List<ByteString> events() {
    return events;
  }

  private static ByteString min(ByteString a, ByteString b) {
    return ORDER.compare(a, b) <= 0 ? a : b;
  }

  private static ByteString max(ByteString a, ByteString b) {
    return ORDER.compare(a, b) >= 0 ? a : b;
  }
}
