package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.host.turn.Turn;
import io.tenure.wire.RawBatches;
import io.tenure.wire.RawCalls.Place;
import io.tenure.wire.StateKeys;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The streams of one object's raw sockets, and what a later owner will know of them.
 *
 * <p>A lane keeps its sockets only if it has got every batch that matters. So a turn that sends
 * saves how far each stream has got, if it commits anyway. If it does not, and all that it sends
 * travels in its own reply, nothing is saved: losing that reply puts the message in doubt, and the
 * turn might as well not have run. Any other turn that sends without a commit marks the streams as
 * <em>unrecorded</em>, which takes one commit however many such turns follow. The next owner ends
 * streams that are marked so. Once such turns have paused, the places are saved again.
 *
 * <p>testing/models/raw-sockets.pml has these rules.
 */
final class RawStreams {
  private static final int ENTRY_BYTES = 3 * Long.BYTES;
  private static final byte UNRECORDED = 0;
  private static final byte RECORDED = 1;

  /** Lanes come back one by one after a failover, and so much may wait for each. */
  private static final int MOST_BACKLOG_BYTES = 64 << 10;

  static final class Stream {
    final long id;

    /** Null while its lane has no subscription. */
    Subscriptions.Id lane;

    /** Counts its times without a subscription, so that a timer knows which one it is for. */
    int absences;

    /** Whether a socket of it has been admitted. */
    boolean hasSockets;

    /** What the running turn has for it. */
    ByteString frames = ByteString.EMPTY;

    private Place last;

    /** Its lane must have got this far, since only what follows is in the backlog. */
    private Place handedOver;

    private ByteString backlog = ByteString.EMPTY;

    private Stream(long id, Place last) {
      this.id = id;
      this.last = last;
      this.handedOver = last;
    }

    /** Numbers the turn's frames. Returns the batch, or null if there is no lane to send it to. */
    ByteString takeBatch(long epoch) {
      last = new Place(epoch, last.number() + 1);
      ByteString batch = RawBatches.beginning(last.number()).concat(frames);
      frames = ByteString.EMPTY;
      if (lane == null && backlog.size() + batch.size() <= MOST_BACKLOG_BYTES) {
        backlog = backlog.concat(batch);
        return null;
      }
      handedOver = last;
      backlog = ByteString.EMPTY;
      return lane == null ? null : batch;
    }

    /** Returns an empty batch that says where the lane stands, and the backlog. Null at a gap. */
    ByteString resumeAt(Place reached) {
      if (reached.isBefore(handedOver)) {
        return null;
      }
      ByteString batches = RawBatches.beginning(handedOver.number()).concat(backlog);
      handedOver = last;
      backlog = ByteString.EMPTY;
      return batches;
    }
  }

  private final Map<Long, Stream> all = new LinkedHashMap<>();

  /** A copy of the ids that never changes, for turns on any thread. */
  private Set<Long> ids = Set.of();

  /** As the latest commit has it. */
  boolean isUnrecorded;

  /** Takes over those of a saved row, unless they are unrecorded. */
  void load(ByteString row) {
    if (!row.isEmpty() && row.byteAt(0) == RECORDED && (row.size() - 1) % ENTRY_BYTES == 0) {
      for (ByteBuffer in = row.substring(1).asReadOnlyByteBuffer(); in.hasRemaining(); ) {
        var stream = new Stream(in.getLong(), new Place(in.getLong(), in.getLong()));
        stream.hasSockets = true;
        all.put(stream.id, stream);
      }
      ids = Set.copyOf(all.keySet());
    }
  }

  void saveIn(Turn turn) {
    ByteBuffer row = ByteBuffer.allocate(1 + (isUnrecorded ? 0 : ENTRY_BYTES * all.size()));
    row.put(isUnrecorded ? UNRECORDED : RECORDED);
    if (!isUnrecorded) {
      for (Stream stream : all.values()) {
        row.putLong(stream.id).putLong(stream.last.epoch()).putLong(stream.last.number());
      }
    }
    turn.put(StateKeys.RAW_STREAMS, UnsafeByteOperations.unsafeWrap(row.array()));
  }

  Stream add(long id) {
    var stream = new Stream(id, Place.START);
    all.put(id, stream);
    ids = Set.copyOf(all.keySet());
    return stream;
  }

  void removeAll(List<Stream> ended) {
    ended.forEach(stream -> all.remove(stream.id));
    ids = Set.copyOf(all.keySet());
  }

  /** Null if it has ended. */
  Stream get(long id) {
    return all.get(id);
  }

  List<Stream> those(Predicate<Stream> which) {
    return all.values().stream().filter(which).toList();
  }

  Set<Long> ids() {
    return ids;
  }
}
