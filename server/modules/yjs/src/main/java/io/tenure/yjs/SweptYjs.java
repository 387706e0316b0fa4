package io.tenure.yjs;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.Sweeps;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.alarms.AlarmTable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A document of either kind, as Tenure's own alarm sees it. Edits compact a document only while
 * they keep coming, so this erases the deleted content that is left: it drops the events, and
 * compacts every chunk once, a few in each turn.
 *
 * <p>A pass waits until the room is quiet, because a socket that still lacks a dropped event has to
 * connect again. A larger document waits longer, which bounds what its passes cost.
 */
final class SweptYjs extends Yjs {
  private static final Duration QUIET_PER_CHUNK = Duration.ofSeconds(5);
  private static final Duration LONGEST_WAIT = Duration.ofHours(1);
  private static final Duration WAIT_FOR_UPGRADE = Duration.ofMinutes(1);

  private static final ScopedValue<String> FIELD_PREFIX = ScopedValue.newInstance();

  private final Cell<DroppedEvents> dropped =
      cell(fieldName(DroppedEvents.FIELD), DroppedEvents.NONE);

  /** The type is that of this class. */
  static Optional<Outcome> run(ObjectType type, TurnState state, Sweeps.Moment moment) {
    try {
      for (String prefix : List.of("", EmbeddedYjs.FIELD_PREFIX)) {
        if (state.get(StoredAuthors.keyOfCell(prefix + Erasure.FIELD)) != null) {
          var json =
              ByteString.copyFromUtf8(
                  "{\"nowMillis\":%s,\"lastGoneEvent\":%s,\"mayDropEvents\":%s}"
                      .formatted(
                          moment.nowMillis(), moment.lastGoneEvent(), moment.mayDropEvents()));
          var arguments = new Arguments(json, /* fromQuery= */ false);
          return Optional.of(
              ScopedValue.where(FIELD_PREFIX, prefix)
                  .where(YjsType.STATE, state)
                  .call(() -> type.newInstance("yjs/sweep").run("sweep", arguments, state)));
        }
      }
      return Optional.empty();
    } catch (TurnState.NotLoaded e) {
      return Optional.of(new Outcome.Failed(e.getMessage()));
    }
  }

  @Override
  String fieldName(String name) {
    return FIELD_PREFIX.get() + name;
  }

  public void sweep(long nowMillis, long lastGoneEvent, boolean mayDropEvents) {
    Erasure before = erasure.get();
    if (before.endChunk() > 0) {
      cleanSomeChunks();
    } else if (before.isWanted() && nowMillis >= before.dueMillis()) {
      if (mayDropEvents) {
        beginPassIfDue(before, nowMillis, lastGoneEvent);
      } else {
        erasure.set(new Erasure(true, lastEvent(), nowMillis + WAIT_FOR_UPGRADE.toMillis(), 0, 0));
      }
    }
    Erasure after = erasure.get();
    if (after.isUnfinished()) {
      TurnState state = YjsType.STATE.get();
      AlarmTable.readFrom(state).ensureSweepBy(Math.max(nowMillis, after.dueMillis()), state);
    }
  }

  private void beginPassIfDue(Erasure before, long nowMillis, long lastGoneEvent) {
    long latest =
        before.latestMillis() > 0 ? before.latestMillis() : nowMillis + LONGEST_WAIT.toMillis();
    long nextChunk = tally.get().nextChunk();
    if (lastEvent() != before.seenEvent() && nowMillis < latest) {
      long quietMillis = QUIET_PER_CHUNK.toMillis() * Math.max(1, nextChunk - oldestChunk());
      erasure.set(
          new Erasure(true, lastEvent(), Math.min(latest, nowMillis + quietMillis), latest, 0));
    } else {
      dropped.set(new DroppedEvents(lastEvent(), dropped.get().lastDeletedOf(lastGoneEvent)));
      dropEvents();
      erasure.set(Erasure.inPassUpTo(nextChunk, /* isWantedAgain= */ false));
      cleanSomeChunks();
    }
  }

  private void cleanSomeChunks() {
    compactNow();
    Erasure now = erasure.get();
    if (oldestChunk() >= now.endChunk()) {
      erasure.set(Erasure.inPassUpTo(0, now.isWanted()));
    }
  }
}
