package io.tenure.runtime;

import com.google.protobuf.ByteString;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.util.List;
import java.util.Map;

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

  /** All of the few entries of [from, to). As with {@link #get}, a miss fetches later ones too. */
  default List<Map.Entry<ByteString, ByteString>> group(ByteString from, ByteString to) {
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

  /** Deletes every key, and the events of earlier turns. Event numbers go on. */
  void deleteObject();

  /** Adds an event for the object's subscribers, and returns its number. */
  long emit(ByteString json);

  void send(SocketOutput output);

  /** Adds to the object's outbox, or throws {@link OutboxFull}. */
  void post(Outgoing item);

  /** The calls that this turn has made in its earlier runs. */
  CallJournal callJournal();

  /** The number of the object's latest event, or 0. */
  long lastEvent();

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
