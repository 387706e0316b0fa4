package io.tenure.host.object;

import com.google.protobuf.ByteString;
import io.tenure.host.outbox.OutboxAllowance;
import io.tenure.host.outbox.OutboxRows;
import io.tenure.host.state.CachedRange;
import io.tenure.host.state.StateCache;
import io.tenure.runtime.Outcome;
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

/**
 * One attempt at one call. Its writes and events stay here until the activation commits them, so
 * rolling back is forgetting.
 */
public final class Turn implements TurnState {
  /** A miss fetches its neighbours too, since a turn that reads one key often reads the next. */
  static final int LEAST_TO_LOAD = 32;

  static final KeyRange DELETABLE_KEYS = KeyRange.newBuilder().setTo(StateKeys.LASTING).build();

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

  private boolean deletesObject;

  /** Null unless the turn changes the strikes in the lease. */
  private Strikes strikes;

  private Load missing;
  private boolean calledOff;

  Turn(StateCache cache, long lastEventBefore) {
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
    CachedRange stretch = cache.stretchAt(bytes);
    if (stretch == null) {
      throw miss(key, StateKeys.END, 1, false);
    }
    return stretch.get(bytes);
  }

  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    byte[] lower = from.toByteArray();
    byte[] upper = to.toByteArray();
    if (limit <= 0 || Arrays.compareUnsigned(lower, upper) >= 0) {
      return List.of();
    }
    NavigableMap<byte[], Entry> written = writes.subMap(lower, true, upper, false);
    // Each write hides at most one stored entry, so this many are enough.
    long wanted = (long) limit + written.size();
    List<Map.Entry<ByteString, ByteString>> found =
        new ArrayList<>((int) Math.min(wanted, LEAST_TO_LOAD));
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
      found = overlay(found, written.values(), downwards);
    }
    if (found.size() >= limit || gap == null) {
      return found.size() > limit ? found.subList(0, limit) : found;
    }
    int more = limit - found.size();
    ByteString border = ByteString.copyFrom(gap);
    throw downwards ? miss(from, border, more, true) : miss(border, to, more, false);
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
    writes.put(key.toByteArray(), Entry.newBuilder().setKey(key).setValue(value).build());
  }

  @Override
  public void delete(ByteString key) {
    writes.put(key.toByteArray(), Entry.newBuilder().setKey(key).build());
  }

  @Override
  public void clear(ByteString from, ByteString to) {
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
    writes.clear();
    clearInOwnCache(DELETABLE_KEYS);
    clears = Set.of();
    deletesObject = true;
  }

  private void clearInOwnCache(KeyRange keys) {
    boolean isCopy = deletesObject || !clears.isEmpty();
    cache = isCopy ? cache : cache.copy();
    cache.clear(keys, 0);
  }

  @Override
  public void send(SocketOutput output) {
    socketOutputs = socketOutputs.isEmpty() ? new ArrayList<>() : socketOutputs;
    socketOutputs.add(output);
  }

  List<SocketOutput> socketOutputs() {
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
  }

  void setOutboxAllowance(OutboxAllowance allowance, boolean isAtStandstill) {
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
    journal = journal != null ? journal : new CallJournal();
    return journal;
  }

  void replay(CallJournal earlierRuns) {
    journal = earlierRuns;
    journal.rewind();
  }

  /** What to ask of another object before running again. If not null, the outcome means nothing. */
  ObjectCall wantedCall() {
    return journal == null ? null : journal.wanted();
  }

  /** Adds all that the turn has done to the object. */
  public void addTo(Commit.Builder commit) {
    commit.addAllWrites(writes.values()).addAllEvents(events);
    if (deletesObject || !clears.isEmpty()) {
      commit.setDeletesObject(deletesObject).addAllClears(clears);
    }
    if (strikes != null) {
      commit.setStrikes(strikes);
    }
  }

  boolean needsCommit() {
    return !writes.isEmpty()
        || !events.isEmpty()
        || deletesObject
        || !clears.isEmpty()
        || strikes != null;
  }

  boolean deletesObject() {
    return deletesObject;
  }

  void setStrikes(Strikes strikes) {
    this.strikes = strikes;
  }

  public Changes changes() {
    Commit.Builder commit = Commit.newBuilder();
    addTo(commit);
    return new Changes(commit.build(), List.copyOf(socketOutputs), List.copyOf(posted));
  }

  /** A copy for a run that will be thrown away. It is given the same answers to its calls. */
  public Turn fork() {
    var copy = new Turn(cache, lastEventBefore);
    copy.adopt(changes());
    copy.setOutboxAllowance(outboxAllowance, isOutboxAtStandstill);
    copy.replay(callJournal());
    return copy;
  }

  /** Has a turn that has done nothing yet go on from where another ended. */
  public void adopt(Changes changes) {
    Commit commit = changes.commit();
    if (commit.getDeletesObject()) {
      deleteObject();
    }
    commit.getClearsList().forEach(keys -> clear(keys.getFrom(), keys.getTo()));
    commit.getWritesList().forEach(write -> writes.put(write.getKey().toByteArray(), write));
    events.addAll(commit.getEventsList());
    socketOutputs = new ArrayList<>(changes.socketOutputs());
    posted = new ArrayList<>(changes.posted());
    postedBytes = changes.postedBytes();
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
    return Turns.CALLED_OFF;
  }

  boolean wasCalledOff() {
    return calledOff;
  }

  /** What to fetch before running the call again. If not null, the outcome means nothing. */
  public Load missing() {
    return missing;
  }

  public Collection<Entry> writes() {
    return writes.values();
  }

  List<ByteString> events() {
    return events;
  }
}
