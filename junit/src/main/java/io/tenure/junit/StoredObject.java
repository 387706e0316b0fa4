package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.wire.ClaimResult;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.Lease;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.Page;
import io.tenure.wire.StateKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a shard would have on disk of one object. */
final class StoredObject {
  /** A deletion leaves them, since a test asks for all that were ever emitted. */
  final List<ByteString> events = new ArrayList<>();

  private final NavigableMap<ByteString, Entry> rows =
      new TreeMap<>(ByteString.unsignedLexicographicalComparator());
  private final Lease.Builder lease = Lease.newBuilder();

  /** The grant has the whole state, so that no turn is run again merely to load some. */
  ClaimResult.Builder claim(long tenancy) {
    lease.setTenancy(tenancy).setEpoch(lease.getEpoch() + 1);
    lease
        .setOutboxMillis(outbox().getWakeMillis())
        .setHasLastingRows(rows.ceilingKey(StateKeys.LASTING) != null);
    return ClaimResult.newBuilder().setLease(lease).setState(wholeState());
  }

  Page.Builder wholeState() {
    return Page.newBuilder().setTo(StateKeys.END).addAllEntries(rows.values());
  }

  void apply(Commit commit) {
    lease.setSequence(commit.sequence());
    if (commit.deletesObject()) {
      rows.headMap(StateKeys.LASTING).clear();
    }
    commit
        .rare()
        .getClearsList()
        .forEach(keys -> rows.subMap(keys.getFrom(), keys.getTo()).clear());
    commit
        .copyOfWrites()
        .forEach(write -> rows.compute(write.getKey(), (_, _) -> write.hasValue() ? write : null));
    events.addAll(commit.copyOfEvents());
    long skipped = Math.max(lease.getLastEvent(), commit.rare().getSkipsEventsThrough());
    lease.setLastEvent(skipped + commit.eventCount());
  }

  OutboxHead outbox() {
    return new OutboxRows(
            viewOf(rows.subMap(StateKeys.OUTBOX_HEAD, true, StateKeys.OUTBOX_HEAD, true)))
        .head();
  }

  /** The time of the next attempt at any of the object's alarms. */
  long nextAlarmMillis() {
    Entry table = rows.get(AlarmTable.KEY);
    return table == null
        ? Long.MAX_VALUE
        : AlarmTable.decode(table.getValue()).dueAt(Long.MAX_VALUE).getFirst().nextMillis();
  }

  /** A turn on the present state, which nothing will commit. */
  Turn snapshot() {
    Turn turn = viewOf(rows);
    events.forEach(turn::emit);
    return turn;
  }

  private static Turn viewOf(Map<ByteString, Entry> some) {
    Turn turn = Turn.onEmptyState();
    some.forEach((key, row) -> turn.put(key, row.getValue()));
    return turn;
  }
}
