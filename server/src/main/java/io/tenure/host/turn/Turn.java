package io.tenure.host.turn;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.flow.NodeBudget;
import io.tenure.host.state.CachedRange;
import io.tenure.host.state.RowCount;
import io.tenure.host.state.StateCache;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Rows;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Turns;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Load;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.Page;
import io.tenure.wire.RareParts;
import io.tenure.wire.StateKeys;
import io.tenure.wire.Strikes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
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

  private static final int ENTRY_OVERHEAD_BYTES = 32;
  private static final int MOST_KEYS_TO_LOAD = 1 << 10;
  private static final int MOST_KEY_BYTES_TO_LOAD = 48 << 10;

  public static final KeyRange DELETABLE_KEYS =
      KeyRange.newBuilder().setTo(StateKeys.LASTING).build();

  private final long lastEventBefore;

  private final TreeMap<byte[], Entry> writes = new TreeMap<>(Arrays::compareUnsigned);
  private final List<ByteString> events = new ArrayList<>(0);

  /** The object's own, or once the turn has cleared something, a copy without that. */
  private StateCache cache;

  private Set<KeyRange> clears = Set.of();
  private List<SocketOutput> socketOutputs = List.of();
  private List<Outgoing> posted = List.of();
  private long postedBytes;
  private OutboxAllowance outboxAllowance = OutboxAllowance.NEW_WORK;
  private boolean isOutboxAtStandstill;

  /** Null until the code has called another object or read the clock. */
  private CallJournal journal;

  /** Both are null unless the turn runs in an activation. */
  private IdSource ids;

  private Context context;

  private int randomIds;

  /** Null until the code cancels an effect. */
  private Cancellations cancellations;

  private boolean isStep;
  private boolean deletesObject;
  private long skipsEventsThrough;

  /** How many of the events are those of earlier calls in the same transaction. */
  private int adoptedEvents;

  /** Whether the last deletion was such a call's, and whether a later call has emitted. */
  private boolean followsDeletion;

  private boolean emitsAfterDeletion;

  /** Null unless the turn changes the strikes in the lease. */
  private Strikes strikes;

  /** Null unless the running code waits for what it lacks. */
  private Waiter waiter;

  /** What this run has demanded, or what has failed just before it. Mostly null. */
  private Upkeep upkeep;

  /** Null unless the turn has very many writes, and is about to be committed. */
  private StagedWrites staged;

  /** Null unless the object's code is running. */
  private NodeBudget.Claim room;

  /** Those of the writes, events and posted items. */
  private long outputBytes;

  /** See {@link Changes#erasingBytes}. */
  private long erasingBytes;

  private long wantedRoomBytes;

  private boolean lackedRoom;
  private Load missing;
  private Outcome failure;
  private boolean calledOff;

  public Turn(StateCache cache, long lastEventBefore) {
    this.cache = cache;
    this.lastEventBefore = lastEventBefore;
  }

  /** For a name that was never written, or for changes that need no stored state. */
  public static Turn onEmptyState() {
    return new Turn(StateCache.knownToBeEmpty(), 0);
  }

  @Override
  public ByteString get(ByteString key) {
    byte[] bytes = key.toByteArray();
    Entry written = writes.isEmpty() ? null : writes.get(bytes);
    if (written != null) {
      return valueOf(written);
    }
    noteRead(key);
    CachedRange stretch;
    while ((stretch = cache.stretchAt(bytes)) == null) {
      loadAhead(loadOf(key, StateKeys.END, LEAST_TO_LOAD).build());
    }
    return stretch.get(bytes);
  }

  @Override
  public List<ByteString> getAll(List<ByteString> keys) {
    List<ByteString> values = new ArrayList<>(keys.size());
    long heldBytes = 0;
    for (int i = 0; i < keys.size(); i++) {
      Entry written = writes.get(keys.get(i).toByteArray());
      ByteString value = written != null ? valueOf(written) : storedValue(keys, i);
      heldBytes += value == null ? 0 : value.size();
      requireRoomFor(heldBytes);
      values.add(value);
    }
    return values;
  }

  /** The value that one of the keys had before this turn. A miss fetches the later keys too. */
  private ByteString storedValue(List<ByteString> keys, int index) {
    byte[] key = keys.get(index).toByteArray();
    CachedRange stretch;
    while ((stretch = cache.stretchAt(key)) == null) {
      Load.Builder load = loadOf(keys.get(index), StateKeys.END, 1);
      int end = Math.min(keys.size(), index + MOST_KEYS_TO_LOAD);
      for (int i = index + 1, bytes = 0; i < end && bytes < MOST_KEY_BYTES_TO_LOAD; i++) {
        if (cache.stretchAt(keys.get(i).toByteArray()) == null) {
          load.addFurtherKeys(keys.get(i));
          bytes += keys.get(i).size();
        }
      }
      var _ = load(load.build());
    }
    return stretch.get(key);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> group(
      ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    byte[] lower = from.toByteArray();
    byte[] upper = to.toByteArray();
    var found = new Rows(LEAST_TO_LOAD);

    boolean hasLoaded = false;
    while (readKnown(lower, upper, Integer.MAX_VALUE, /* downwards= */ false, found) != null) {
      Vicinity around = vicinity.get();
      // A host that is short of memory may drop each load before the next, so only one starts
      // early.
      byte[] start = hasLoaded ? lower : around.from().toByteArray();
      hasLoaded = true;
      byte[] firstUnknown = cache.readUp(start, upper, Long.MAX_VALUE, found);
      found.clear();
      Load.Builder load = loadOf(ByteString.copyFrom(firstUnknown), around.to(), Integer.MAX_VALUE);
      var _ = load(load.setMostBytes(around.bytes()).build());
    }
    return found;
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    byte[] lower = from.toByteArray();
    byte[] upper = to.toByteArray();
    if (limit <= 0 || Arrays.compareUnsigned(lower, upper) >= 0) {
      return List.of();
    }
    var found = new Rows(Math.min(limit, LEAST_TO_LOAD));
    long heldBytes = 0;
    while (true) {
      int before = found.size();
      byte[] gap = readKnown(lower, upper, limit, downwards, found);
      if (found.size() >= limit || gap == null) {
        found.keepFirst(limit);
        return found;
      }
      for (int row = before; row < found.size(); row++) {
        heldBytes += found.bytesOf(row) + ENTRY_OVERHEAD_BYTES;
      }
      requireRoomFor(heldBytes);
      lower = downwards ? lower : gap;
      upper = downwards ? gap : upper;
      ByteString border = ByteString.copyFrom(gap);
      int more = Math.max(limit - found.size(), LEAST_TO_LOAD);
      Load.Builder rest = downwards ? loadOf(from, border, more) : loadOf(border, to, more);
      var _ = load(rest.setDownwards(downwards).build());
    }
  }

  /** Adds the entries up to the first unknown key, and returns that key, or null if it met none. */
  private byte[] readKnown(byte[] lower, byte[] upper, int limit, boolean downwards, Rows found) {
    if (writes.isEmpty()) {
      return downwards
          ? cache.readDown(lower, upper, limit, found)
          : cache.readUp(lower, upper, limit, found);
    }
    NavigableMap<byte[], Entry> written = writes.subMap(lower, true, upper, false);
    int before = found.size();
    // Each write hides at most one stored entry, so this many are enough.
    long wanted = (long) limit + written.size();
    byte[] gap =
        downwards
            ? cache.readDown(lower, upper, wanted, found)
            : cache.readUp(lower, upper, wanted, found);
    if (gap != null) {
      written =
          downwards
              ? writes.subMap(gap, true, upper, false)
              : writes.subMap(lower, true, gap, false);
    }
    if (!written.isEmpty()) {
      var merged = overlay(found.subList(before, found.size()), written.values(), downwards);
      found.keepFirst(before);
      found.addAll(merged);
    }
    return gap;
  }

  @Override
  public long count(ByteString from, ByteString to) {
    List<Entry> written = List.copyOf(writes.subMap(from.toByteArray(), to.toByteArray()).values());
    List<ByteString> keys = written.stream().map(Entry::getKey).toList();
    long added = 0;
    for (int i = 0; i < keys.size(); i++) {
      added += (written.get(i).hasValue() ? 1 : 0) - (storedValue(keys, i) != null ? 1 : 0);
    }
    RowCount stored = cache.count(from, to);
    while (!stored.to().equals(to)) {
      var _ = load(loadOf(stored.to(), to, Integer.MAX_VALUE).setOnlyCounts(true).build());
      stored = cache.count(from, to);
    }
    return stored.rows() + added;
  }

  private static List<Map.Entry<ByteString, ByteString>> overlay(
      List<Map.Entry<ByteString, ByteString>> stored,
      Collection<Entry> written,
      boolean downwards) {
    var merged =
        new TreeMap<ByteString, ByteString>(ByteString.unsignedLexicographicalComparator());
    stored.forEach(entry -> merged.put(entry.getKey(), entry.getValue()));
    written.forEach(write -> merged.compute(write.getKey(), (_, _) -> valueOf(write)));
    return (downwards ? merged.descendingMap() : merged)
        .entrySet().stream().map(Map.Entry::copyOf).toList();
  }

  private static ByteString valueOf(Entry write) {
    return write.hasValue() ? write.getValue() : null;
  }

  private static Load.Builder loadOf(ByteString from, ByteString to, int limit) {
    return Load.newBuilder().setFrom(from).setTo(to).setLimit(limit);
  }

  private void noteRead(ByteString key) {
    if (waiter != null) {
      waiter.readAhead().noteRead(key);
    }
  }

  private void loadAhead(Load load) {
    if (waiter == null) {
      throw miss(load);
    }
    ReadAhead readAhead = waiter.readAhead();
    readAhead.noteLoaded(load(readAhead.adapt(load)));
  }

  /** Returns the page once it is in the cache, or else ends the run. */
  private Page load(Load load) {
    Page page = waiter != null && missing == null ? waiter.load(load) : null;
    if (page == null) {
      throw miss(load);
    }
    return page;
  }

  private NotLoaded miss(Load load) {
    missing = missing != null ? missing : load;
    return new NotLoaded();
  }

  private void requireRoomFor(long heldBytes) {
    if (heldBytes > MOST_HELD_BYTES) {
      failWith(READS_TOO_MUCH);
      throw new NotLoaded();
    }
  }

  @Override
  public Error demandUpkeep(Consumer<TurnState> work) {
    if (upkeep != null && upkeep.failure() != null) {
      throw upkeep.failure();
    }
    upkeep = new Upkeep(work);
    return new NotLoaded();
  }

  public void follow(Upkeep failed) {
    upkeep = failed;
  }

  /** What to do before running the call again. If not null, the outcome means nothing. */
  public Upkeep demandedUpkeep() {
    return upkeep != null && upkeep.failure() == null ? upkeep : null;
  }

  /** Whether the run was cut short for something that it lacked, and will be repeated. */
  public boolean isToBeRepeated() {
    return lackedRoom || missing != null || wantedCall() != null || demandedUpkeep() != null;
  }

  @Override
  public void saveAhead(Consumer<TurnState> earlyWrites) {
    Turn early = waiter == null ? this : onEmptyState();
    earlyWrites.accept(early);
    if (waiter != null && !waiter.save(early)) {
      calledOff = true;
      throw new NotLoaded();
    }
  }

  /** With null, a miss ends the run again. */
  public void waitThrough(Waiter run) {
    waiter = run;
  }

  /** Repeats a change of the object's cache in this turn's copy, if it has one. */
  public void changeOwnCache(Consumer<StateCache> change) {
    if (hasOwnCache()) {
      change.accept(cache);
    }
  }

  private boolean hasOwnCache() {
    return deletesObject || !clears.isEmpty();
  }

  public void failWith(Outcome outcome) {
    failure = outcome;
  }

  /** If not null, this takes the place of the code's outcome, and the turn is not run again. */
  public Outcome failure() {
    return failure;
  }

  @Override
  public void put(ByteString key, ByteString value) {
    write(Entry.newBuilder().setKey(key).setValue(value).build());
  }

  @Override
  public void delete(ByteString key) {
    write(Entry.newBuilder().setKey(key).build());
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    staged = null;
    KeyRange keys = KeyRange.newBuilder().setFrom(from).setTo(to).build();
    writes.subMap(from.toByteArray(), to.toByteArray()).clear();
    if (!deletesObject && !clears.contains(keys)) {
      clearInOwnCache(keys);
      clears = clears.isEmpty() ? new LinkedHashSet<>() : clears;
      clears.add(keys);
    }
  }

  @Override
  public void deleteObject() {
    staged = null;
    writes.headMap(StateKeys.LASTING.toByteArray()).clear();
    clearInOwnCache(DELETABLE_KEYS);
    clears = Set.of();
    deletesObject = true;
    followsDeletion = false;
    emitsAfterDeletion = false;
    if (adoptedEvents > 0) {
      skipsEventsThrough = lastEvent() - events.size() + adoptedEvents;
      events.subList(0, adoptedEvents).clear();
      adoptedEvents = 0;
    }
  }

  /** Also uses up the event numbers up to this one. Such a turn must emit nothing. */
  public void deleteObjectAndSkipEventsThrough(long number) {
    deleteObject();
    skipsEventsThrough = number;
  }

  /**
   * Has a deletion that no event tells of take a number, so that subscribers can tell before from
   * after. An object that has never emitted has nobody who follows its state by events.
   */
  public void numberSilentDeletion() {
    if (deletesObject && lastEventBefore > 0 && lastEvent() == lastEventBefore) {
      skipsEventsThrough = lastEventBefore + 1;
    }
  }

  private void write(Entry write) {
    Entry replaced = writes.put(write.getKey().toByteArray(), write);
    if (staged != null) {
      staged.addLater(write);
    }
    grow(bytesOf(write) - (replaced == null ? 0 : bytesOf(replaced)));
  }

  private static int bytesOf(Entry write) {
    return write.getKey().size() + write.getValue().size() + ENTRY_OVERHEAD_BYTES;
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
      lackedRoom = true;
      wantedRoomBytes = bytes;
      throw new NotLoaded();
    }
  }

  /** Runs the code, and cuts the run short if its output finds no room. */
  public Outcome runWithin(NodeBudget.Claim claim, Supplier<Outcome> code) {
    room = claim;
    try {
      return code.get();
    } finally {
      room = null;
    }
  }

  /** If so, the outcome means nothing, and the call is to run again once the node has room. */
  public boolean lackedRoom() {
    return lackedRoom;
  }

  /** Its size is unknown, so that is at least the most that a turn may write. */
  public int roomForNextRun() {
    return Math.clamp(wantedRoomBytes, Limits.WRITTEN_BYTES, Integer.MAX_VALUE);
  }

  /** Begins to apply the turn to a copy of its object's cache, for the commit with this number. */
  public StagedWrites stage(long sequence, StateCache copy) {
    if (deletesObject) {
      copy.clear(DELETABLE_KEYS, StateCache.NO_BATCH_YET);
    }
    clears.forEach(keys -> copy.clear(keys, StateCache.NO_BATCH_YET));
    staged = new StagedWrites(sequence, copy, writes.values().iterator());
    return staged;
  }

  /** Mostly null. */
  public StagedWrites staged() {
    return staged;
  }

  private void clearInOwnCache(KeyRange keys) {
    cache = hasOwnCache() ? cache : cache.copy();
    cache.clear(keys, StateCache.NO_BATCH_YET);
  }

  @Override
  public void send(SocketOutput output) {
    if (output instanceof SocketOutput.Close close && context != null) {
      ClosedSockets.save(close, this);
    } else if (context != null && !hasSentToSockets()) {
      put(StateKeys.HAS_SENT_TO_SOCKETS, ByteString.EMPTY);
    }
    socketOutputs = socketOutputs.isEmpty() ? new ArrayList<>() : socketOutputs;
    socketOutputs.add(output);
  }

  /**
   * Whether any turn of the object has sent a message to a socket. If so, an edge that has lost its
   * subscription may have missed one. It may have to load a row.
   */
  public boolean hasSentToSockets() {
    return get(StateKeys.HAS_SENT_TO_SOCKETS) != null;
  }

  public List<SocketOutput> socketOutputs() {
    return socketOutputs;
  }

  @Override
  public void post(Outgoing item) {
    OutboxHead head = new OutboxRows(this).head();
    postedBytes += item.json().size();
    if (!outboxAllowance.admits(head, isOutboxAtStandstill, posted.size() + 1, postedBytes)) {
      throw new OutboxFull();
    }
    posted = posted.isEmpty() ? new ArrayList<>() : posted;
    posted.add(item);
    grow(item.json().size());
  }

  public void runFor(IdSource source, Context host) {
    ids = source;
    context = host;
  }

  @Override
  public String randomId() {
    return ids == null ? TurnState.super.randomId() : ids.idAt(randomIds++, context.layout());
  }

  @Override
  public boolean cancelEffect(String key, IntConsumer admitWrite) {

    cancellations = cancellations != null ? cancellations : new Cancellations(this);
    return cancellations.cancel(key, posted, admitWrite);
  }

  public void setOutboxAllowance(OutboxAllowance allowance, boolean isAtStandstill) {
    outboxAllowance = allowance;
    isOutboxAtStandstill = isAtStandstill;
  }

  /** That of the items which it has posted. */
  public int stage() {
    return outboxAllowance.stage();
  }

  public List<Outgoing> posted() {
    return posted;
  }

  @Override
  public CallJournal callJournal() {
    if (journal == null) {
      replay(new CallJournal());
    }
    return journal;
  }

  public void replay(CallJournal earlierRuns) {
    journal = earlierRuns;
    journal.rewind();
    if (ids != null) {
      IdSource source = ids;
      Context host = context;
      journal.takeEffectKeysFrom(position -> source.effectKeyAt(position, host.layout()));
    }
  }

  /** What to ask of another object before running again. If not null, the outcome means nothing. */
  public ObjectCall wantedCall() {
    return journal == null ? null : journal.wanted();
  }

  /** Adds all that the turn has done to the object. */
  public void addTo(Commit.Builder commit) {
    commit.writeAll(writesInOrder());
    events.forEach(commit::emit);
    if (deletesObject || !clears.isEmpty() || strikes != null) {
      addRarePartsTo(commit.rare());
    }
  }

  private Collection<Entry> writesInOrder() {
    return staged != null && staged.allWrites() != null ? staged.allWrites() : writes.values();
  }

  private RareParts.Builder addRarePartsTo(RareParts.Builder rare) {
    if (deletesObject || !clears.isEmpty()) {
      rare.setDeletesObject(deletesObject).addAllClears(clears);
      rare.setSkipsEventsThrough(skipsEventsThrough).setEmitsAfterDeletion(emitsAfterDeletion);
    }
    return strikes == null ? rare : rare.setStrikes(strikes);
  }

  public int clearCount() {
    return clears.size();
  }

  public boolean needsCommit() {
    return !writes.isEmpty()
        || !events.isEmpty()
        || deletesObject
        || !clears.isEmpty()
        || strikes != null;
  }

  public int writeCount() {
    return writes.size();
  }

  @Override
  public boolean deletesObject() {
    return deletesObject;
  }

  public void runAsStep() {
    isStep = true;
  }

  @Override
  public boolean isStep() {
    return isStep;
  }

  @Override
  public void noteErasing(long bytes) {
    erasingBytes += bytes;
  }

  public void setStrikes(Strikes strikes) {
    this.strikes = strikes;
  }

  public Changes changes() {
    return new Changes(
        List.copyOf(writesInOrder()),
        List.copyOf(events),
        addRarePartsTo(RareParts.newBuilder()).build(),
        List.copyOf(socketOutputs),
        List.copyOf(posted),
        erasingBytes);
  }

  /** A copy for a run that will be thrown away. It is given the same answers to its calls. */
  public Turn fork() {
    var copy = new Turn(cache, lastEventBefore);
    copy.adopt(changes());
    copy.setOutboxAllowance(outboxAllowance, isOutboxAtStandstill);
    copy.replay(callJournal());
    copy.runFor(ids, context);
    return copy;
  }

  /** Has a turn that has done nothing yet go on from where another ended. */
  public void adopt(Changes changes) {
    RareParts rare = changes.rare();
    if (rare.getDeletesObject()) {
      deleteObject();
      followsDeletion = true;
      emitsAfterDeletion = rare.getEmitsAfterDeletion();
      skipsEventsThrough = rare.getSkipsEventsThrough();
    }
    rare.getClearsList().forEach(keys -> clear(keys.getFrom(), keys.getTo()));
    changes.writes().forEach(this::write);
    events.addAll(changes.events());
    adoptedEvents = events.size();
    socketOutputs = new ArrayList<>(changes.socketOutputs());
    posted = new ArrayList<>(changes.posted());
    postedBytes = changes.postedBytes();
    erasingBytes = changes.erasingBytes();
  }

  @Override
  public long emit(ByteString json) {
    events.add(json);
    grow(json.size());
    emitsAfterDeletion |= followsDeletion;
    return lastEvent();
  }

  @Override
  public long lastEvent() {
    return Math.max(lastEventBefore, skipsEventsThrough) + events.size();
  }

  /** The lease had run out when the turn was about to start, so the call is still to be run. */
  public Outcome callOff() {
    calledOff = true;
    return Turns.CALLED_OFF;
  }

  public boolean wasCalledOff() {
    return calledOff;
  }

  /** What to fetch before running the call again. If not null, the outcome means nothing. */
  public Load missing() {
    return missing;
  }

  public Collection<Entry> writes() {
    return writes.values();
  }

  Collection<Entry> writesFrom(ByteString key) {
    return writes.isEmpty() ? List.of() : writes.tailMap(key.toByteArray()).values();
  }

  public List<ByteString> events() {
    return events;
  }
}
