package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * An object's durable state as one turn sees it, the turn's own writes included: keys and values,
 * ordered by unsigned bytes.
 *
 * <p>A read of something that is not in memory throws {@link NotLoaded}. The host then fetches it
 * and runs the turn again from the start. After a few such runs, a read waits for its rows instead.
 */
public interface TurnState {
  /** Returns null if there is no such key. */
  ByteString get(ByteString key);

  /** At most {@code limit} entries of [from, to), from its lower end or from its upper. */
  List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards);

  /** The keys' values in their order, with null for each that has none. */
  default List<ByteString> getAll(List<ByteString> keys) {
    return keys.stream().map(this::get).toList();
  }

  /** The keys of [from, to), which hold at most about so many bytes. */
  record Vicinity(ByteString from, ByteString to, int bytes) {}

  /**
   * All of the few entries of [from, to). A miss fetches their vicinity, which must include them.
   */
  default List<Map.Entry<ByteString, ByteString>> group(
      ByteString from, ByteString to, Supplier<Vicinity> vicinity) {
    return range(from, to, Integer.MAX_VALUE, /* downwards= */ false);
  }

  /** How many entries [from, to) has. They need not fit into memory. */
  default long count(ByteString from, ByteString to) {
    return range(from, to, Integer.MAX_VALUE, /* downwards= */ false).size();
  }

  void put(ByteString key, ByteString value);

  void delete(ByteString key);

  /** Deletes the keys of [from, to), without reading them. */
  void clear(ByteString from, ByteString to);

  /**
   * Takes room in the node's budget for so many bytes, which the host keeps beside the turn's
   * output.
   *
   * @throws NotLoaded if there is none, and the turn has to run again later
   */
  default void takeRoomAside(long bytes) {}

  /** Mostly null. Otherwise it is to hear the bytes of each large read, and takes room for them. */
  default LongConsumer readListener() {
    return null;
  }

  /** How many bytes the turn may still write. See {@link Limits#WRITE_OVERHEAD_BYTES}. */
  default long roomToWrite() {
    return Long.MAX_VALUE;
  }

  /** Deletes every key, and the events of earlier turns. Event numbers go on. */
  void deleteObject();

  /** Deletes only the events of earlier turns. */
  void dropEvents();

  /** Whether this turn, or an earlier step of its transaction, has a deletion that is not saved. */
  default boolean deletesObject() {
    return false;
  }

  /** Whether there is such a deletion, and the object has got no row since. */
  default boolean leavesObjectDeleted() {
    return false;
  }

  /**
   * Whether the object existed before this turn and its transaction, and neither has deleted it. It
   * may have to load a row.
   */
  default boolean isOfExistingObject() {
    return false;
  }

  /** Whether the turn is a callee's step, which shares its limits with others of a transaction. */
  default boolean isStep() {
    return false;
  }

  /**
   * Says that so many bytes were written only to erase deleted data. A step cannot know what the
   * rest of its transaction needs, so these do not count towards the limits that it shares.
   */
  default void noteErasing(long bytes) {}

  /** Adds an event for the object's subscribers, and returns its number. */
  long emit(ByteString json);

  void send(SocketOutput output);

  /** Says that the object's code has been entered, so that its plain fields may have changed. */
  default void noteCodeRun() {}

  /**
   * Sets the turn's mark: its code has done something that a rollback would have to undo, in the
   * state or in its instance. That forces no commit.
   */
  default void noteChange() {}

  /** Whether the host has to know if a run that returns has changed its instance's fields. */
  default boolean watchesFields() {
    return false;
  }

  /** Says that they are proven to be as before. Without this, they count as changed. */
  default void noteSameFields() {}

  /** Has an effect write a response. Returns false unless this turn has started it. */
  default boolean streamEffect(String key) {
    return false;
  }

  /** How often the cluster has been restored from a backup. */
  default long generation() {
    return 0;
  }

  default RawSocketState rawSockets() {
    throw new UnsupportedOperationException("this state has no host");
  }

  /** Adds to the object's outbox, or throws {@link OutboxFull}. */
  void post(Outgoing item);

  /**
   * Marks an unfinished effect as cancelled, and returns whether there was one. {@code admitWrite}
   * is first told how many bytes that writes, and may throw.
   */
  default boolean cancelEffect(String key, IntConsumer admitWrite) {
    throw new UnsupportedOperationException("this state has no host");
  }

  /** The turn's next random UUID. A host gives every run of a turn the same ones. */
  default String randomId() {
    return UUID.randomUUID().toString();
  }

  /** The calls that this turn has made in its earlier runs. */
  CallJournal callJournal();

  /** The number of the object's latest event, or 0. */
  long lastEvent();

  /**
   * Asks the host to do this work as a transaction of its own, and then to run the turn again. The
   * work may take an hour, and the state that it gets has no limit on writes. It fails by throwing
   * a {@link Violation}, which the turn's next demand then throws.
   *
   * @return what the caller must throw to end this run
   */
  default Error demandUpkeep(Consumer<TurnState> work) {
    throw new UnsupportedOperationException("this state has no host");
  }

  /**
   * Has these writes saved now, even if the run later fails. The state that they are given may be
   * an empty one. Those of upkeep that is too large for one commit must mean nothing until its own
   * commit says that they do.
   */
  default void saveAhead(Consumer<TurnState> writes) {
    writes.accept(this);
  }

  /** If not, {@link #saveAhead} only adds the writes to the turn's own. */
  default boolean canSaveAhead() {
    return false;
  }

  /** An Error, so that object code which catches Exception lets it pass. */
  final class NotLoaded extends Error {
    public NotLoaded() {
      super("state is not in memory yet; the turn will run again", null, false, false);
    }
  }

  /** The turn is refused for now, whatever its code does with this. */
  final class OutboxFull extends Error {
    public OutboxFull() {
      super("the object has too many unfinished messages and effects", null, false, false);
    }
  }
}
