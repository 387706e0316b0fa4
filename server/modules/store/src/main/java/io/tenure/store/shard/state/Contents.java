package io.tenure.store.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.kv.Row;
import io.tenure.kv.Table;
import io.tenure.store.shard.leases.OpenLease;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Commit;
import io.tenure.wire.Entry;
import io.tenure.wire.KeyRange;
import io.tenure.wire.Lease;
import io.tenure.wire.Load;
import io.tenure.wire.Page;
import io.tenure.wire.ReadEvents;
import io.tenure.wire.StateKeys;
import io.tenure.wire.StoredEvents;
import java.util.function.Predicate;

/** The state and events of a shard's objects. Whether a write is allowed is not decided here. */
public final class Contents {
  public static final int EVENTS_KEPT = 4096;

  private static final int PAGE_BYTES = 1 << 20;

  private final Table table;
  private final int eventsKept;
  private final StateRows state;

  public Contents(Table table, int eventsKept) {
    this.eventsKept = eventsKept;
    this.table = table;
    this.state = new StateRows(table);
  }

  /** Notes on the lease what it has to know of the object's state and events. */
  public void write(Commit commit, OpenLease lease) {
    if (commit.deletesObject()) {
      lease.lastEvent = Math.max(lease.lastEvent, commit.rare().getSkipsEventsThrough());
      lease.erasures = Math.max(lease.erasures, commit.rare().getErasures());
      delete(lease);
    } else if (commit.rare().getDropsEvents()) {
      lease.lastEvent = Math.max(lease.lastEvent, commit.rare().getSkipsEventsThrough());
      deleteEvents(lease);
    }
    for (int i = 0; i < commit.rare().getClearsCount(); i++) {
      KeyRange keys = commit.rare().getClears(i);
      state.clear(keys.getFrom(), keys.getTo(), lease);
    }
    state.write(commit, lease);
    if (commit.eventCount() > 0) {
      addEvents(commit, lease);
    }
  }

  private void addEvents(Commit commit, OpenLease lease) {
    for (Commit.Parts event = commit.parts(); event.nextEvent(); ) {
      long number = ++lease.lastEvent;
      table.put(
          eventRow(lease, number).shareValue(event.bytes(), event.keyEnd(), event.valueEnd()));
      if (number > eventsKept) {
        table.put(eventRow(lease, number - eventsKept));
      }
    }
  }

  private Row eventRow(OpenLease lease, long number) {
    return Rows.events(table.newRow(), lease.key).addLong(number);
  }

  /** The lease stays, so that epochs and event numbers go on from where they were. */
  private void delete(OpenLease lease) {
    state.clearAll(lease);
    deleteEvents(lease);
  }

  private void deleteEvents(OpenLease lease) {
    if (lease.lastEvent > lease.lastDeletedEvent) {
      table.deleteRangeIn(
          Rows.events(lease.object()), Rows.event(0), Rows.event(lease.lastEvent + 1));
      lease.lastDeletedEvent = lease.lastEvent;
    }
  }

  /** Deletes every row of state and every event, for an object that lives in another shard. */
  public void erase(String object, Lease lease) {
    OpenLease erased = OpenLease.of(object, lease);
    state.clear(ByteString.EMPTY, StateKeys.END, erased);
    deleteEvents(erased);
  }

  /**
   * Any thread may call this. Each key is read as of the lease, or of some later commit.
   *
   * <p>Among many deleted rows the page ends early, and may be empty. It still says for which keys
   * it speaks, so a host of any version asks for the rest, if it needs that.
   */
  public Page load(String object, Lease lease, Load load) {
    // Going up, a page also says how far beyond its range there is nothing. Otherwise each append
    // to a log would leave an unknown gap before it, and the next read would have to load again.
    ByteString end = load.getDownwards() ? load.getTo() : StateKeys.END;
    boolean isBounded = load.getMostBytes() > 0;
    int mostBytes = isBounded ? Math.min(load.getMostBytes(), PAGE_BYTES) : PAGE_BYTES;
    Page.Builder page = Page.newBuilder().setFrom(load.getFrom()).setTo(end);
    var visitor =
        new Predicate<Entry>() {
          private long bytes;

          @Override
          public boolean test(Entry entry) {
            ByteString key = entry.getKey();
            bytes += key.size() + entry.getValue().size();
            int count = page.getEntriesCount();
            boolean isWanted =
                count < load.getLimit()
                    && ByteString.unsignedLexicographicalComparator().compare(key, load.getTo())
                        < 0;
            if (isWanted && (bytes <= mostBytes || (count == 0 && !isBounded))) {
              page.addEntries(entry);
              return true;
            }
            page.setIsCutShort(isWanted);
            // The page reaches right up to the first entry that it leaves out.
            if (load.getDownwards()) {
              page.setFrom(key.concat(ByteString.copyFrom(new byte[1])));
            } else {
              page.setTo(key);
            }
            return false;
          }
        };
    byte[] cut = state.scanSlice(object, lease, load.getFrom(), end, load.getDownwards(), visitor);
    if (cut != null && load.getDownwards()) {
      page.setFrom(ByteString.copyFrom(cut));
    } else if (cut != null) {
      page.setTo(ByteString.copyFrom(cut));
    }
    return page.build();
  }

  /**
   * A page of the events in (after, upTo]. It starts later if the first ones are no longer kept.
   * Any thread may call this.
   */
  public StoredEvents events(String object, ReadEvents read, Lease lease) {
    long after = read.getAfter();
    long upTo = read.getUpTo();
    int mostBytes = read.getMostBytes() > 0 ? read.getMostBytes() : PAGE_BYTES;
    long lastDropped = Math.max(lease.getLastEvent() - eventsKept, lease.getLastDeletedEvent());
    long first = Math.max(after, lastDropped) + 1;
    StoredEvents.Builder page = StoredEvents.newBuilder().setFirst(first);
    long[] bytes = {0};
    if (first <= upTo) {
      // The range has never had more rows than an object keeps events, so it needs no slices.
      table.scan(
          Rows.events(object),
          Rows.event(first),
          Rows.event(upTo + 1),
          false,
          (key, event) -> {
            if (page.getDataCount() == 0) {
              // Later commits may have dropped the first few meanwhile.
              page.setFirst(Rows.eventNumber(key));
            } else if (Rows.eventNumber(key) != page.getFirst() + page.getDataCount()) {
              // A page's events are numbered by their positions, so it must end at a hole.
              return false;
            }
            page.addData(UnsafeByteOperations.unsafeWrap(event));
            bytes[0] += event.length;
            return bytes[0] <= mostBytes;
          });
    }
    boolean isCutShort = read.getMostBytes() > 0 && bytes[0] > mostBytes;
    return (isCutShort ? page.clearData().setIsCutShort(true) : page).build();
  }
}
