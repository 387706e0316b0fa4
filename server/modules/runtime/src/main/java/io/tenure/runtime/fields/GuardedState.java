package io.tenure.runtime.fields;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Limits;
import io.tenure.runtime.RawSocketState;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.outgoing.CallAnswer;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.scheduling.TurnThread;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * One turn's state, held to the rules. It remembers the first thing that went wrong in it: object
 * code may catch that and carry on, but the turn must not then be saved.
 */
public final class GuardedState implements TurnState {
  private final Thread thread = Thread.currentThread();
  private final TurnState state;

  /** Null until the object's code is about to run. */
  private Arguments arguments;

  private boolean writable;
  private boolean mayUseSockets;
  private boolean isReadersTimer;
  private String whoMayNotWrite = "a constructor or a @ReadOnly method";
  private boolean hasWritten;

  /** Null until the code writes something. */
  private WriteTally tally;

  private int postedItems;
  private long postedBytes;
  private Set<ByteString> cleared = Set.of();
  private Throwable fault;

  /** Derived values that are stored only if the turn goes on to store something else. */
  private Map<ByteString, ByteString> deferred = Map.of();

  /** The names of the fields so far; null except while the object is constructed. */
  private Set<String> declared;

  /** Null until the object's code changes an alarm. */
  private AlarmTable alarmsAtStart;

  /** Mostly null. */
  private LongConsumer beforeDecoding;

  public GuardedState(TurnState state) {
    this.state = state;
  }

  /** The listener hears how many bytes each read of several values has found. */
  public void listenToReads(LongConsumer listener) {
    beforeDecoding = listener;
  }

  @Override
  public LongConsumer readListener() {
    return beforeDecoding;
  }

  public void setArguments(Arguments arguments) {
    this.arguments = arguments;
  }

  public Arguments arguments() {
    return arguments;
  }

  public boolean belongsToThisThread() {
    return Thread.currentThread().equals(thread);
  }

  public void setConstructing(boolean isConstructing) {
    declared = isConstructing ? new HashSet<>() : null;
  }

  public boolean isConstructing() {
    return declared != null;
  }

  /** Returns false if the object has a field of this name already. */
  public boolean declare(String field) {
    return declared.add(field);
  }

  @Override
  public Error demandUpkeep(Consumer<TurnState> work) {
    return remember(state.demandUpkeep(work));
  }

  @Override
  public boolean canSaveAhead() {
    return state.canSaveAhead();
  }

  /** Those writes are the host's, so they are not held to the rules. */
  @Override
  public void saveAhead(Consumer<TurnState> writes) {
    try {
      state.saveAhead(writes);
    } catch (Error e) {
      throw remember(e);
    }
  }

  /** An alarm that ends the turn with the time that it began it with is still the same alarm. */
  public void changeAlarms(AlarmTable from, AlarmTable to) {
    alarmsAtStart = alarmsAtStart != null ? alarmsAtStart : from;
    to.withCallKeysOf(alarmsAtStart).writeTo(this);
  }

  /** For an HTTP handler, whose author has marked nothing as read-only. */
  public void noteGet() {
    whoMayNotWrite = "the turn of a GET";
  }

  /** Allows writes, but a raw message whose token may only read may change nothing but sockets. */
  public void allowWritesOfCaller() {
    if (arguments.reading() == Arguments.Reading.RAW_FROM_READER) {
      mayUseSockets = true;
      whoMayNotWrite = "the message of a token that may only read";
    } else if (isReadersTimer) {
      limitToReadersTimer();
    } else {
      writable = true;
    }
  }

  /** The turn is that of a timer which only a reader's message has asked for. */
  public void limitToReadersTimer() {
    isReadersTimer = true;
    writable = false;
    mayUseSockets = true;
    whoMayNotWrite = "a timer that was set for a token that may only read";
  }

  /** The constructor has ended, and the hook that may refuse a client runs next. */
  public void noteClientCallHook(boolean isRunning) {
    whoMayNotWrite = isRunning ? "onClientCall" : "a constructor or a @ReadOnly method";
  }

  @Override
  public void noteCodeRun() {
    state.noteCodeRun();
  }

  @Override
  public void noteChange() {
    state.noteChange();
  }

  @Override
  public boolean watchesFields() {
    return state.watchesFields();
  }

  @Override
  public void noteSameFields() {
    state.noteSameFields();
  }

  public <T> T readRawSockets(Function<RawSocketState, T> read) {
    try {
      return read.apply(state.rawSockets());
    } catch (Error e) {
      throw remember(e);
    }
  }

  /** The change writes or sends so many bytes. None of that makes the object exist. */
  public void changeRawSockets(int bytes, Consumer<RawSocketState> change) {
    boolean wasWritable = writable;
    boolean hadWritten = hasWritten;
    writable |= mayUseSockets;
    try {
      admitWrite(bytes);
      change.accept(state.rawSockets());
    } catch (Error e) {
      throw remember(e);
    } finally {
      writable = wasWritable;
      hasWritten = hadWritten;
    }
  }

  public boolean mayUseSockets() {
    return writable || mayUseSockets;
  }

  /** A timer's turn may write, so code that only reads must not set one. */
  public void admitTimer() {
    if (!mayUseSockets() && !isConstructing()) {
      throw remember(
          new Violation("a @ReadOnly method, a GET or onClientCall may not leave a timer"));
    }
  }

  public boolean isWritable() {
    return writable;
  }

  /**
   * Whether the code has written, emitted or sent anything. After a deletion the object must have a
   * row again, since nothing else brings it back.
   */
  public boolean leavesWrittenObject() {
    return hasWritten && !leavesObjectDeleted();
  }

  /** Null if nothing went wrong. */
  public Throwable fault() {
    return fault;
  }

  @Override
  public ByteString get(ByteString key) {
    if (!deferred.isEmpty() && deferred.containsKey(key)) {
      return deferred.get(key);
    }
    try {
      return state.get(key);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    try {
      List<Map.Entry<ByteString, ByteString>> rows = state.range(from, to, limit, downwards);
      if (beforeDecoding != null) {
        beforeDecoding.accept(
            rows.stream().mapToLong(row -> row.getKey().size() + row.getValue().size()).sum());
      }
      return rows;
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public List<ByteString> getAll(List<ByteString> keys) {
    try {
      List<ByteString> values = state.getAll(keys);
      if (beforeDecoding != null) {
        beforeDecoding.accept(values.stream().mapToLong(it -> it == null ? 0 : it.size()).sum());
      }
      return values;
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> group(
      ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    try {
      return state.group(from, to, vicinity);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public long count(ByteString from, ByteString to) {
    try {
      return state.count(from, to);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public void put(ByteString key, ByteString value) {
    storeDeferred();
    admitWriteOf(key, key.size() + value.size());
    store(key, value);
  }

  private void storeDeferred() {
    if (!deferred.isEmpty()) {
      Map<ByteString, ByteString> due = deferred;
      deferred = Map.of();
      due.forEach(this::putDerived);
    }
  }

  private void store(ByteString key, ByteString value) {
    try {
      state.put(key, value);
    } catch (Error e) {
      throw remember(e);
    }
  }

  /** Stores what merely follows from the state, so the turn has written no more than before. */
  public void putDerived(ByteString key, ByteString value) {
    storeDeferred();
    countWrite(key, key.size() + value.size());
    store(key, value);
  }

  /** For an object that may not exist. Any stored key would bring it into being. */
  void deferDerived(ByteString key, ByteString value) {
    deferred = deferred.isEmpty() ? new LinkedHashMap<>() : deferred;
    deferred.put(key, value);
  }

  boolean isDeferred(ByteString key) {
    return deferred.containsKey(key);
  }

  @Override
  public void delete(ByteString key) {
    admitWriteOf(key, key.size());
    try {
      state.delete(key);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    admitWrite(from.size() + to.size());
    cleared = cleared.isEmpty() ? new HashSet<>() : cleared;
    cleared.add(from);
    if (cleared.size() > Limits.CLEARED_MAPS) {
      throw remember(new Violation("a turn may clear at most " + Limits.CLEARED_MAPS + " maps"));
    }
    try {
      state.clear(from, to);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public boolean deletesObject() {
    return state.deletesObject();
  }

  @Override
  public boolean leavesObjectDeleted() {
    return state.leavesObjectDeleted();
  }

  @Override
  public boolean isOfExistingObject() {
    try {
      return state.isOfExistingObject();
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public boolean isStep() {
    return state.isStep();
  }

  @Override
  public void noteErasing(long bytes) {
    state.noteErasing(bytes);
  }

  @Override
  public void deleteObject() {
    admitWrite(0);
    try {
      state.deleteObject();
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public void dropEvents() {
    admitWrite(0);
    state.dropEvents();
  }

  @Override
  public long emit(ByteString json) {
    admitWrite(json.size());
    try {
      return state.emit(json);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public void send(SocketOutput output) {
    admitWrite(
        switch (output) {
          case SocketOutput.Message message -> message.json().size();
          case SocketOutput.Close close ->
              close.why().detail().length() + close.why().code().length();
          case SocketOutput.Raw raw -> raw.frame().size();
        });
    output.sockets().forEach(socket -> admitWrite(socket.length()));
    try {
      state.send(output);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public void post(Outgoing item) {
    admitWrite(item.json().size());
    postedBytes += item.json().size();
    if (++postedItems > Limits.OUTBOX_ITEMS || postedBytes > Limits.OUTBOX_BYTES) {
      throw remember(
          new Violation(
              "a turn may send and start %d messages and effects, of %d MiB in all"
                  .formatted(Limits.OUTBOX_ITEMS, Limits.OUTBOX_BYTES >> 20)));
    }
    try {
      state.post(item);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public boolean streamEffect(String key) {
    try {
      return state.streamEffect(key);
    } catch (Error e) {
      throw remember(e);
    }
  }

  /** Returns whether the effect was unfinished, and not yet cancelled. */
  public boolean cancelEffect(String key) {
    admitWrite(0);
    try {
      return state.cancelEffect(key, this::admitWrite);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public String randomId() {
    return state.randomId();
  }

  @Override
  public CallJournal callJournal() {
    return state.callJournal();
  }

  /** A run that is already void makes no calls, since it may have acted on state that it lacked. */
  public CallAnswer answerTo(ObjectCall call) {
    if (fault != null) {
      throw new Violation("the turn has already failed");
    }
    try {
      return state.callJournal().answerTo(call);
    } catch (Error e) {
      throw remember(e);
    } catch (Violation e) {
      throw remember(e);
    }
  }

  @Override
  public long lastEvent() {
    return state.lastEvent();
  }

  @Override
  public void takeRoomAside(long bytes) {
    try {
      state.takeRoomAside(bytes);
    } catch (Error e) {
      throw remember(e);
    }
  }

  @Override
  public long roomToWrite() {
    return tally == null ? Limits.WRITTEN_BYTES : tally.room();
  }

  private void admitWrite(int bytes) {
    admitWriteOf(null, bytes);
  }

  private void admitWriteOf(ByteString key, int bytes) {
    countWrite(key, bytes);
    hasWritten = true;
    state.noteChange();
  }

  private void countWrite(ByteString key, int bytes) {
    if (!writable) {
      throw remember(new Violation(whoMayNotWrite + " may not write or emit"));
    }
    tally = tally != null ? tally : new WriteTally();
    TurnThread.noteOutput(bytes + Limits.WRITE_OVERHEAD_BYTES);
    if (!tally.tryToAdd(key, bytes + Limits.WRITE_OVERHEAD_BYTES)) {
      throw remember(
          new Violation("the turn wrote more than " + (Limits.WRITTEN_BYTES >> 20) + " MiB"));
    }
  }

  /** Fails the turn, whatever the object's code does with the exception. */
  public <T extends Throwable> T remember(T thrown) {
    if (fault == null) {
      fault = thrown;
      // The code was stopped at a point that it did not choose.
      state.noteChange();
    }
    return thrown;
  }
}
