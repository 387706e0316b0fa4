package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** An object's whole state in a map. */
public class MemoryState implements TurnState {
  boolean isStep;
  Runnable beforeGroupRead = () -> {};
  final NavigableMap<ByteString, ByteString> entries =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  final List<String> events = new ArrayList<>();
  final List<Outgoing> outbox = new ArrayList<>();
  private final Set<ByteString> fetched = new HashSet<>();
  int fetches;
  private boolean wasDeleted;

  MemoryState copy() {
    var copy = new MemoryState();
    copy.entries.putAll(entries);
    copy.events.addAll(events);
    copy.outbox.addAll(outbox);
    copy.isStep = isStep;
    copy.beforeGroupRead = beforeGroupRead;
    return copy;
  }

  @Override
  public ByteString get(ByteString key) {
    fetches += fetched.add(key) ? 1 : 0;
    return entries.get(key);
  }

  @Override
  public List<ByteString> getAll(List<ByteString> keys) {
    int before = fetches;
    List<ByteString> values = TurnState.super.getAll(keys);
    fetches = before + 1;
    return values;
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    var range = entries.subMap(from, true, to, false);
    return (downwards ? range.descendingMap() : range)
        .entrySet().stream().limit(limit).map(Map.Entry::copyOf).toList();
  }

  @Override
  public void put(ByteString key, ByteString value) {
    entries.put(key, value);
  }

  @Override
  public void delete(ByteString key) {
    entries.remove(key);
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    entries.subMap(from, to).clear();
  }

  @Override
  public void dropEvents() {}

  @Override
  public void deleteObject() {
    entries.clear();
    wasDeleted = true;
  }

  @Override
  public boolean leavesObjectDeleted() {
    return wasDeleted && entries.isEmpty();
  }

  @Override
  public long emit(ByteString json) {
    events.add(json.toStringUtf8());
    return events.size();
  }

  @Override
  public void send(SocketOutput output) {}

  @Override
  public long lastEvent() {
    return events.size();
  }

  @Override
  public void post(Outgoing item) {
    outbox.add(item);
  }

  @Override
  public CallJournal callJournal() {
    return new CallJournal();
  }

  @Override
  public boolean isStep() {
    return isStep;
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> group(
      ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    beforeGroupRead.run();
    return TurnState.super.group(from, to, vicinity);
  }
}
