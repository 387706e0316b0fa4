package io.tenure.store.shard.moves;

import com.google.protobuf.ByteString;
import io.tenure.loop.Loop;
import io.tenure.store.shard.ledger.MoveRules;
import io.tenure.wire.ListNames;
import io.tenure.wire.MoveRecord;
import io.tenure.wire.Names;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * The objects that may have left this shard lately.
 *
 * <p>A listing reads the shards at different moments. It can read an object's new shard before the
 * object arrives, and its old one after it has left. So the old shard also names the objects whose
 * moves are under way or have just ended, and the edge looks each of them up.
 *
 * <p>Every replica keeps this, in memory only. So an answer says how far back it reaches.
 */
public final class Departures {
  /** Well over the time that a listing may take. */
  private static final long KEEP_NANOS = Duration.ofSeconds(20).toNanos();

  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final Loop loop;
  private final MoveRules rules;
  private final long startedNanos;

  /** When each object's last move ended. The earliest is first. */
  private final SequencedMap<String, Long> endedNanos = new LinkedHashMap<>();

  Departures(Loop loop, MoveRules rules) {
    this.loop = loop;
    this.rules = rules;
    this.startedNanos = loop.nanoTime();
  }

  void moveEnded(String object) {
    endedNanos.putLast(object, loop.nanoTime());
    forgetOld();
  }

  /** To be called after the page has been read, so that no move falls between the two. */
  public Names.Builder addTo(Names page, ListNames request) {
    forgetOld();
    boolean isFull = page.getObjectsCount() > 0 && page.getObjectsCount() >= request.getLimit();
    ByteString last = isFull ? page.getObjectsBytes(page.getObjectsCount() - 1) : null;
    long rememberedNanos = Math.min(KEEP_NANOS, loop.nanoTime() - startedNanos);
    Names.Builder names = page.toBuilder().setRememberedNanos(rememberedNanos);
    Stream.concat(
            endedNanos.keySet().stream(), rules.outgoing().stream().map(MoveRecord::getObject))
        .filter(object -> object.startsWith(request.getPrefix()))
        .map(ByteString::copyFromUtf8)
        .filter(object -> ORDER.compare(object, request.getAfterBytes()) > 0)
        .filter(object -> last == null || ORDER.compare(object, last) < 0)
        .forEach(names::addDepartedBytes);
    return names;
  }

  private void forgetOld() {
    while (!endedNanos.isEmpty()
        && loop.nanoTime() - endedNanos.firstEntry().getValue() > KEEP_NANOS) {
      endedNanos.pollFirstEntry();
    }
  }
}
