package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Limits;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** An object's durable state. A turn changes it in place, and is then committed or rolled back. */
final class MemoryState implements TurnState {
  private final NavigableMap<ByteString, ByteString> entries =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final List<ByteString> events = new ArrayList<>();

  /** What each key that the turn has changed held before; null if it held nothing. */
  private final Map<ByteString, ByteString> undo = new HashMap<>();

  /** What the running turn has for particular sockets. */
  private final List<SocketOutput> socketOutputs = new ArrayList<>();

  /** The messages and effects of saved turns, oldest first. */
  final Deque<Outgoing> outbox = new ArrayDeque<>();

  private final List<Outgoing> posted = new ArrayList<>();
  private CallJournal journal = new CallJournal();
  private int committedEvents;
  private boolean deletesObject;

  MemoryState copy() {
    var copy = new MemoryState();
    copy.entries.putAll(entries);
    copy.events.addAll(events);
    copy.commit();
    return copy;
  }

  List<ByteString> events() {
    return List.copyOf(events);
  }

  List<SocketOutput> socketOutputs() {
    return List.copyOf(socketOutputs);
  }

  /** Whether the running turn has deleted the object. */
  boolean deletesObject() {
    return deletesObject;
  }

  void use(CallJournal turnsJournal) {
    journal = turnsJournal;
    journal.rewind();
  }

  void commit() {
    deletesObject = false;
    outbox.addAll(posted);
    posted.clear();
    socketOutputs.clear();
    undo.clear();
    committedEvents = events.size();
  }

  void rollBack() {
    deletesObject = false;
    posted.clear();
    socketOutputs.clear();
    undo.forEach((key, before) -> entries.compute(key, (_, _) -> before));
    undo.clear();
    events.subList(committedEvents, events.size()).clear();
  }

  @Override
  public ByteString get(ByteString key) {
    return entries.get(key);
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
    remember(key, entries.put(key, value));
  }

  @Override
  public void delete(ByteString key) {
    remember(key, entries.remove(key));
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    List.copyOf(entries.subMap(from, to).keySet()).forEach(this::delete);
  }

  /** The events stay, since a test asks for all that were ever emitted. */
  @Override
  public void deleteObject() {
    deletesObject = true;
    List.copyOf(entries.keySet()).forEach(this::delete);
  }

  private void remember(ByteString key, ByteString before) {
    if (!undo.containsKey(key)) {
      undo.put(key, before);
    }
  }

  @Override
  public long emit(ByteString json) {
    events.add(json);
    return events.size();
  }

  @Override
  public void send(SocketOutput output) {
    socketOutputs.add(output);
  }

  @Override
  public void post(Outgoing item) {
    if (outbox.size() + posted.size() >= Limits.OUTBOX_ITEMS) {
      throw new OutboxFull();
    }
    posted.add(item);
  }

  @Override
  public CallJournal callJournal() {
    return journal;
  }

  @Override
  public long lastEvent() {
    return events.size();
  }
}
