package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.flow.NodeBudget;
import io.tenure.host.state.CachedRange;
import io.tenure.host.state.StateCache;
import io.tenure.host.turn.TurnWrites.Write;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.RawSocketState;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.values.ByteSpan;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Formats;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.Page;
import io.tenure.wire.RareParts;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Strikes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * One attempt at one call. Its writes and events stay here until the activation commits them, so
 * rolling back is forgetting.
 */
public final class Turn implements TurnState {
  /**
   * Gives a turn its random ids and the keys of its effects, which are the same in every attempt at
   * it.
   */
  public interface IdSource {
    String idAt(int position, Layout layout);

    String effectKeyAt(int position, Layout layout);
  }

  /** Lets running code wait for storage, on the turn's own thread. */
  public interface Waiter {
    ReadAhead readAhead();

    /** Returns the page once it is in the cache, or null if the run must end. */
    Page load(Load load);

    /** Returns true once the writes are durable, or false if the run must end. */
    boolean save(Turn early);
  }

  /** A miss fetches its neighbours too, since a turn that reads one key often reads the next. */
  public static final int LEAST_TO_LOAD = 32;

  /** The most state that one read may return, or that a turn which starts again may need. */
  public static final int MOST_HELD_BYTES = 64 << 20;

  public static final Outcome READS_TOO_MUCH =
      new Outcome.Failed("the call reads more state than one turn may hold in memory");

  static final int ENTRY_OVERHEAD_BYTES = 32;
  public static final KeyRange DELETABLE_KEYS =
      KeyRange.newBuilder().setTo(StateKeys.LASTING).build();

  private final long lastEventBefore;

  /** An object may exist without any row, as after an event. */
  private final boolean isKnownToExist;

  /** The object's own, or once the turn has cleared something, a copy without that. */
  private StateCache cache;

  /** Null until something is written. */
  private TurnWrites writes;

  private List<ByteString> events = List.of();

  /** Both are null unless the turn runs in an activation. */
  private IdSource ids;

  private Context context;

  /** Null unless the object's code is running. */
  private NodeBudget.Claim room;

  /** Those of the writes, events and posted items. */
  private long outputBytes;

  private boolean hasRunCode;
  private boolean hasChanged;

  /** To store anything in it, use {@link #rare()}. */
  private RareTurnParts rare = RareTurnParts.NONE;

  public Turn(StateCache cache, long lastEventBefore) {
    this(cache, lastEventBefore, /* isKnownToExist= */ false);
  }

  public Turn(StateCache cache, long lastEventBefore, boolean isKnownToExist) {
    this.cache = cache;
    this.lastEventBefore = lastEventBefore;
    this.isKnownToExist = isKnownToExist;
  }

  /** For a name that was never written, or for changes that need no stored state. */
  public static Turn onEmptyState() {
    return new Turn(StateCache.knownToBeEmpty(), 0);
  }

  /**
   * Whether it has done nothing but read, write and emit, and was neither cut short nor failed. If
   * so, it needs none of the questions about anything else.
   */
  public boolean isPlain() {
    return rare.equals(RareTurnParts.NONE);
  }

  private RareTurnParts rare() {
    if (isPlain()) {
      rare = new RareTurnParts();
    }
    return rare;
  }

  @Override
  public void noteCodeRun() {
    hasRunCode = true;
  }

  @Override
  public void noteChange() {
    hasRunCode = true;
    hasChanged = true;
  }

  public boolean hasRunCode() {
    return hasRunCode;
  }

  /**
   * Whether the object's code has written, sent, changed a timer or broken a rule. Neither the
   * host's own rows count, nor what only follows from the state.
   */
  public boolean hasChanged() {
    return hasChanged;
  }

  public void watchFields() {
    rare().watchesFields = true;
    rare().mayHaveChangedFields = true;
  }

  @Override
  public boolean watchesFields() {
    return rare.watchesFields;
  }

  @Override
  public void noteSameFields() {
    rare().mayHaveChangedFields = false;
  }

  public void noteChangeOfCalleesFields() {
    rare().mayHaveChangedFields = true;
  }

  /** Whether {@linkplain #watchFields watched} fields are not proven to be as before. */
  public boolean mayHaveChangedFields() {
    return rare.mayHaveChangedFields;
  }

  @Override
  public ByteString get(ByteString key) {
    byte[] bytes = ByteSpan.arrayOf(key);
    Write written = writes == null ? null : writes.find(bytes);
    if (written != null) {
      return written.value;
    }
    if (rare.waiter != null) {
      rare.waiter.readAhead().noteRead(key);
    }
    CachedRange stretch;
    while ((stretch = cache.stretchAt(bytes)) == null) {
      loadAhead(RowReader.loadOf(key, StateKeys.END, LEAST_TO_LOAD).build());
    }
    return stretch.get(bytes);
  }

  @Override
  public List<ByteString> getAll(List<ByteString> keys) {
    return reader().getAll(keys);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> group(
      ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    return reader().group(from, to, vicinity);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    return reader().range(from, to, limit, downwards);
  }

  @Override
  public long count(ByteString from, ByteString to) {
    return reader().count(from, to);
  }

  private RowReader reader() {
    return new RowReader(this, cache, writes);
  }

  private void loadAhead(Load load) {
    if (rare.waiter == null) {
      throw miss(load);
    }
    ReadAhead readAhead = rare.waiter.readAhead();
    readAhead.noteLoaded(load(readAhead.adapt(load)));
  }

  /** Returns the page once it is in the cache, or else ends the run. */
  Page load(Load load) {
    Page page = rare.waiter != null && rare.missing == null ? rare.waiter.load(load) : null;
    if (page == null) {
      throw miss(load);
    }
    return page;
  }

  private NotLoaded miss(Load load) {
    rare().missing = rare.missing != null ? rare.missing : load;
    return new NotLoaded();
  }

  @Override
  public Error demandUpkeep(Consumer<TurnState> work) {
    if (rare.upkeep != null && rare.upkeep.failure() != null) {
      throw rare.upkeep.failure();
    }
    rare().upkeep = new Upkeep(work);
    return new NotLoaded();
  }

  public void follow(Upkeep failed) {
    rare().upkeep = failed;
  }

  /** What to do before running the call again. If not null, the outcome means nothing. */
  public Upkeep demandedUpkeep() {
    return rare.upkeep != null && rare.upkeep.failure() == null ? rare.upkeep : null;
  }

  /** Whether the run was cut short for something that it lacked, and will be repeated. */
  public boolean isToBeRepeated() {
    return rare.lackedRoom
        || rare.missing != null
        || wantedCall() != null
        || demandedUpkeep() != null;
  }

  @Override
  public void saveAhead(Consumer<TurnState> earlyWrites) {
    Turn early = rare.waiter == null ? this : onEmptyState();
    earlyWrites.accept(early);
    if (rare.waiter != null && !rare.waiter.save(early)) {
      rare().calledOff = true;
      throw new NotLoaded();
    }
    if (rare.waiter != null) {
      changeOwnCache(own -> early.writeTo(own, StateCache.NO_BATCH_YET));
    }
    if (writes != null) {
      writes.forgetHoles();
    }
  }

  @Override
  public boolean canSaveAhead() {
    return rare.waiter != null;
  }

  /** With null, a miss ends the run again. */
  public void waitThrough(Waiter run) {
    rare().waiter = run;
  }

  /** Repeats a change of the object's cache in this turn's copy, if it has one. */
  public void changeOwnCache(Consumer<StateCache> change) {
    if (rare.erases()) {
      change.accept(cache);
    }
  }

  public void failWith(Outcome outcome) {
    rare().failure = outcome;
  }

  /** If not null, this takes the place of the code's outcome, and the turn is not run again. */
  public Outcome failure() {
    return rare.failure;
  }

  @Override
  public void put(ByteString key, ByteString value) {
    write(key, Objects.requireNonNull(value), null);
  }

  @Override
  public void delete(ByteString key) {
    write(key, null, null);
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    rare().staged = null;
    KeyRange keys = KeyRange.newBuilder().setFrom(from).setTo(to).build();
    forgetWrites(keys);
    boolean isCovered = rare.deletesObject && !StateKeys.isLasting(from);
    if (!isCovered && !rare.clears.contains(keys)) {
      clearInOwnCache(keys);
      rare().clears = rare.clears.isEmpty() ? new LinkedHashSet<>() : rare.clears;
      rare.clears.add(keys);
    }
  }

  @Override
  public void deleteObject() {
    rare().staged = null;
    forgetWrites(DELETABLE_KEYS);
    clearInOwnCache(DELETABLE_KEYS);
    rare().clears = Set.of();
    rare().deletesObject = true;
    rare().followsDeletion = false;
    rare().emitsAfterDeletion = false;
    skipAdoptedEvents();
  }

  /** Those of earlier calls in the transaction go as earlier turns' do. Their numbers stay used. */
  private void skipAdoptedEvents() {
    if (rare.adoptedEvents > 0) {
      rare().skipsEventsThrough = lastEvent() - events.size() + rare.adoptedEvents;
      events.subList(0, rare.adoptedEvents).clear();
      rare().adoptedEvents = 0;
    }
  }

  @Override
  public void dropEvents() {
    rare().dropsEvents = true;
    // A replica of an earlier format skips numbers only with a deletion.
    if (context == null || context.layout().map().getFormat() >= Formats.SIXTH) {
      skipAdoptedEvents();
    }
  }

  /** Whether the events of earlier turns go, by themselves or with the object. */
  public boolean dropsEvents() {
    return rare.dropsEvents || rare.deletesObject;
  }

  /** Makes the turn's deletion an erasure, with which the object has had so many. */
  public void setErasures(long count) {
    rare().erasures = count;
  }

  /** Also uses up the event numbers up to this one. Such a turn must emit nothing. */
  public void deleteObjectAndSkipEventsThrough(long number) {
    deleteObject();
    rare().skipsEventsThrough = number;
  }

  /**
   * Has a deletion that no event tells of take a number, so that subscribers can tell before from
   * after. An object that has never emitted has nobody who follows its state by events.
   */
  public void numberSilentDeletion() {
    if (rare.deletesObject && lastEventBefore > 0 && lastEvent() == lastEventBefore) {
      rare().skipsEventsThrough = lastEventBefore + 1;
    }
  }

  /** The entry is null unless the write comes as one. */
  private void write(ByteString key, ByteString value, Entry entry) {
    writes = writes != null ? writes : new TurnWrites();
    int countBefore = writes.size();
    Write write = writes.findOrAdd(ByteSpan.arrayOf(key));
    int replacedBytes = writes.size() == countBefore ? bytesOf(write) : 0;
    write.set(value, entry);
    if (rare.staged != null) {
      rare.staged.add(write);
    }
    grow(bytesOf(write) - replacedBytes);
  }

  private static int bytesOf(Write write) {
    return write.key.length + (write.value == null ? 0 : write.value.size()) + ENTRY_OVERHEAD_BYTES;
  }

  private void forgetWrites(KeyRange keys) {
    if (writes != null) {
      writes.remove(keys.getFrom().toByteArray(), keys.getTo().toByteArray());
    }
  }

  private void grow(int bytes) {
    outputBytes += bytes;
    takeRoomFor(outputBytes);
  }

  @Override
  public void takeRoomAside(long bytes) {
    takeRoomFor(outputBytes + bytes);
  }

  private void takeRoomFor(long bytes) {
    if (room != null && !room.tryToRaiseTo(bytes)) {
      rare().lackedRoom = true;
      rare().wantedRoomBytes = bytes;
      throw new NotLoaded();
    }
  }

  /** A run is cut short if its output finds no room in the claim. Null ends that. */
  public void runWithin(NodeBudget.Claim claim) {
    room = claim;
  }

  /** If so, the outcome means nothing, and the call is to run again once the node has room. */
  public boolean lackedRoom() {
    return rare.lackedRoom;
  }

  /** Its size is unknown, so that is at least the most that a turn may write. */
  public int roomForNextRun() {
    return Math.clamp(rare.wantedRoomBytes, Limits.WRITTEN_BYTES, Integer.MAX_VALUE);
  }

  /** Begins to apply the turn to a copy of its object's cache, for the commit with this number. */
  public StagedWrites stage(long sequence, StateCache copy) {
    if (rare.deletesObject) {
      copy.clear(DELETABLE_KEYS, StateCache.NO_BATCH_YET);
    }
    rare.clears.forEach(keys -> copy.clear(keys, StateCache.NO_BATCH_YET));
    rare().staged = new StagedWrites(sequence, copy, writes == null ? null : writes.first());
    return rare.staged;
  }

  /** Mostly null. */
  public StagedWrites staged() {
    return rare.staged;
  }

  private void clearInOwnCache(KeyRange keys) {
    cache = rare.erases() ? cache : cache.copy();
    cache.clear(keys, StateCache.NO_BATCH_YET);
  }

  @Override
  public long generation() {
    return context == null ? 0 : context.layout().map().getGeneration();
  }

  @Override
  public void send(SocketOutput output) {
    if (output instanceof SocketOutput.Close close && context != null) {
      ClosedSockets.save(close, this);
    } else if (context != null && !hasSentToSockets()) {
      put(StateKeys.HAS_SENT_TO_SOCKETS, ByteString.EMPTY);
    }
    addOutput(output);
  }

  /** The object's code is to see the raw sockets of these streams. */
  public void showRawSockets(Set<Long> streams) {
    rare().rawStreams = streams;
  }

  public void markAsAdmittingRawSocket() {
    rare().isAdmittingRawSocket = true;
  }

  @Override
  public RawSocketState rawSockets() {
    return new RawSocketRows(this, rare.rawStreams, rare.isAdmittingRawSocket);
  }

  /** Null unless the turn has written one. */
  ByteString writtenValueOf(ByteString key) {
    Write written = writes == null ? null : writes.find(key.toByteArray());
    return written == null ? null : written.value;
  }

  void addOutput(SocketOutput output) {
    rare().socketOutputs = rare.socketOutputs.isEmpty() ? new ArrayList<>() : rare.socketOutputs;
    rare.socketOutputs.add(output);
  }

  /**
   * Whether any turn of the object has sent a message to a socket. If so, an edge that has lost its
   * subscription may have missed one. It may have to load a row.
   */
  public boolean hasSentToSockets() {
    return get(StateKeys.HAS_SENT_TO_SOCKETS) != null;
  }

  public List<SocketOutput> socketOutputs() {
    return rare.socketOutputs;
  }

  @Override
  public void post(Outgoing item) {
    OutboxHead head = new OutboxRows(this).head();
    rare().postedBytes += item.json().size();
    if (!rare.outboxAllowance.admits(
        head, rare.isOutboxAtStandstill, rare.posted.size() + 1, rare.postedBytes)) {
      throw new OutboxFull();
    }
    rare().posted = rare.posted.isEmpty() ? new ArrayList<>() : rare.posted;
    rare.posted.add(item);
    grow(item.json().size());
  }

  public void runFor(IdSource source, Context host) {
    ids = source;
    context = host;
  }

  @Override
  public String randomId() {
    return ids == null
        ? TurnState.super.randomId()
        : ids.idAt(rare().randomIds++, context.layout());
  }

  @Override
  public boolean cancelEffect(String key, IntConsumer admitWrite) {

    rare().cancellations =
        rare.cancellations != null ? rare.cancellations : new Cancellations(this);
    return rare.cancellations.cancel(key, rare.posted, admitWrite);
  }

  public void setOutboxAllowance(OutboxAllowance allowance, boolean isAtStandstill) {
    rare().outboxAllowance = allowance;
    rare().isOutboxAtStandstill = isAtStandstill;
  }

  /** That of the items which it has posted. */
  public int stage() {
    return rare.outboxAllowance.stage();
  }

  @Override
  public boolean streamEffect(String key) {
    if (rare.posted.stream()
        .noneMatch(it -> it instanceof Outgoing.Effect e && e.key().equals(key))) {
      return false;
    }
    // The first piece then needs no commit of its own.
    if (context != null && !hasSentToSockets()) {
      put(StateKeys.HAS_SENT_TO_SOCKETS, ByteString.EMPTY);
    }
    rare().streamedEffects =
        rare.streamedEffects.isEmpty() ? new LinkedHashSet<>() : rare.streamedEffects;
    rare.streamedEffects.add(key);
    return true;
  }

  /** The keys of the effects that it has started, and that are to write responses. */
  public Set<String> streamedEffects() {
    return rare.streamedEffects;
  }

  public List<Outgoing> posted() {
    return rare.posted;
  }

  @Override
  public CallJournal callJournal() {
    if (rare.journal == null) {
      replay(new CallJournal());
    }
    return rare.journal;
  }

  public void replay(CallJournal earlierRuns) {
    rare().journal = earlierRuns;
    rare.journal.rewind();
    if (ids != null) {
      IdSource source = ids;
      Context host = context;
      rare.journal.takeEffectKeysFrom(position -> source.effectKeyAt(position, host.layout()));
    }
  }

  /** What to ask of another object before running again. If not null, the outcome means nothing. */
  public ObjectCall wantedCall() {
    return rare.journal == null ? null : rare.journal.wanted();
  }

  /** Adds all that the turn has done to the object. */
  public void addTo(Commit.Builder commit) {
    for (Write write = writes == null ? null : writes.first(); write != null; write = write.next) {
      commit.write(write.key, write.value);
    }
    for (int i = 0; i < events.size(); i++) {
      commit.emit(events.get(i));
    }
    if (rare.needCommit()) {
      rare.addTo(commit.rare());
    }
  }

  /** Has a cache take the writes that {@link #addTo} has added to the commit in this batch. */
  public void writeTo(StateCache target, long batch) {
    for (Write write = writes == null ? null : writes.first(); write != null; write = write.next) {
      target.write(write.key, write.value, batch);
    }
  }

  /** About as much as that adds, or more. */
  public int expectedCommitBytes() {
    return Math.clamp(outputBytes - rare.postedBytes, 0, 2 * Limits.WRITTEN_BYTES);
  }

  public int clearCount() {
    return rare.clears.size();
  }

  public boolean needsCommit() {
    return writeCount() > 0 || !events.isEmpty() || rare.needCommit();
  }

  public int writeCount() {
    return writes == null ? 0 : writes.size();
  }

  @Override
  public boolean deletesObject() {
    return rare.deletesObject;
  }

  @Override
  public boolean leavesObjectDeleted() {
    return rare.deletesObject
        && range(ByteString.EMPTY, StateKeys.LASTING, 1, /* downwards= */ false).isEmpty();
  }

  @Override
  public boolean isOfExistingObject() {
    return !rare.deletesObject && (isKnownToExist || hasStoredRows());
  }

  private boolean hasStoredRows() {
    return !new RowReader(this, cache, /* writes= */ null)
        .range(ByteString.EMPTY, StateKeys.LASTING, 1, /* downwards= */ false)
        .isEmpty();
  }

  public void runAsStep() {
    rare().isStep = true;
  }

  @Override
  public boolean isStep() {
    return rare.isStep;
  }

  @Override
  public void noteErasing(long bytes) {
    rare().erasingBytes += bytes;
  }

  /** Its commit will say that it only erases deleted data. */
  public void markAsSweep() {
    rare().isSweep = true;
  }

  public boolean isSweep() {
    return rare.isSweep;
  }

  public void setStrikes(Strikes changed) {
    rare().strikes = changed;
  }

  public Changes changes() {
    return new Changes(
        writes(),
        List.copyOf(events),
        rare.addTo(RareParts.newBuilder()).build(),
        List.copyOf(rare.socketOutputs),
        List.copyOf(rare.posted),
        rare.erasingBytes);
  }

  /** A copy for a run that will be thrown away. It is given the same answers to its calls. */
  public Turn fork() {
    var copy = new Turn(cache, lastEventBefore, isKnownToExist);
    copy.adopt(changes());
    copy.setOutboxAllowance(rare.outboxAllowance, rare.isOutboxAtStandstill);
    copy.replay(callJournal());
    copy.runFor(ids, context);
    copy.showRawSockets(rare.rawStreams);
    copy.rare().isAdmittingRawSocket = rare.isAdmittingRawSocket;
    return copy;
  }

  /** Has a turn that has done nothing yet go on from where another ended. */
  public void adopt(Changes changes) {
    RareParts parts = changes.rare();
    if (parts.getDeletesObject()) {
      deleteObject();
      rare().followsDeletion = true;
      rare().emitsAfterDeletion = parts.getEmitsAfterDeletion();
    }
    rare().skipsEventsThrough = parts.getSkipsEventsThrough();
    rare().dropsEvents = parts.getDropsEvents();
    parts.getClearsList().forEach(keys -> clear(keys.getFrom(), keys.getTo()));
    changes.writes().forEach(it -> write(it.getKey(), it.hasValue() ? it.getValue() : null, it));
    events = new ArrayList<>(changes.events());
    rare().adoptedEvents = events.size();
    rare().socketOutputs = new ArrayList<>(changes.socketOutputs());
    rare().posted = new ArrayList<>(changes.posted());
    rare().postedBytes = changes.postedBytes();
    rare().erasingBytes = changes.erasingBytes();
  }

  @Override
  public long emit(ByteString json) {
    events = events.isEmpty() ? new ArrayList<>(1) : events;
    events.add(json);
    grow(json.size());
    if (rare.followsDeletion) {
      rare().emitsAfterDeletion = true;
    }
    return lastEvent();
  }

  @Override
  public long lastEvent() {
    return Math.max(lastEventBefore, rare.skipsEventsThrough) + events.size();
  }

  /** The lease had run out when the turn was about to start, so the call is still to be run. */
  public Outcome callOff() {
    rare().calledOff = true;
    return Turns.CALLED_OFF;
  }

  public boolean wasCalledOff() {
    return rare.calledOff;
  }

  /** What to fetch before running the call again. If not null, the outcome means nothing. */
  public Load missing() {
    return rare.missing;
  }

  public List<Entry> writes() {
    return entriesFrom(writes == null ? null : writes.first());
  }

  List<Entry> writesFrom(ByteString key) {
    return entriesFrom(writes == null ? null : writes.firstFrom(key.toByteArray()));
  }

  private static List<Entry> entriesFrom(Write first) {
    List<Entry> entries = new ArrayList<>();
    for (Write write = first; write != null; write = write.next) {
      entries.add(write.toEntry());
    }
    return Collections.unmodifiableList(entries);
  }

  public List<ByteString> events() {
    return events;
  }
}
