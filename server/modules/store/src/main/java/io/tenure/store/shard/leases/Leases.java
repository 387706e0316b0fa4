package io.tenure.store.shard.leases;

import io.tenure.group.Records;
import io.tenure.kv.Glimpse;
import io.tenure.kv.Row;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.LeaseKey;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Lease;
import io.tenure.wire.Operations.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Every object's lease. Each commit is checked against one, so the recent ones stay in memory. */
public final class Leases {
  private static final byte[] NONE = {};

  private final Table table;
  private final LeaseCache cache;
  private final OpenLeases open = new OpenLeases();
  private final List<OpenLease> ofSteps = new ArrayList<>();
  private final OpenLease glanced = new OpenLease();

  /** Unless it is null, it is told of each {@link #put}. */
  public BiConsumer<String, Lease> recorder;

  public Leases(Table table, LongSupplier cacheBytes) {
    this.table = table;
    this.cache = new LeaseCache(cacheBytes);
  }

  /** As the entry that is being applied has left it so far. */
  public Lease of(String object) {
    return open(object).toMessage();
  }

  /** The same. If it is changed, it must be marked so. */
  public OpenLease open(String object) {
    return loaded(open.named(object));
  }

  /**
   * The lease for each of a batch's operations, until the next call. Finding them is quicker for
   * all together. Those of commits and claims are loaded. One that is changed must be marked so.
   */
  public List<OpenLease> openAll(List<Step> steps) {
    int first = open.count();
    ofSteps.clear();
    for (Step step : steps) {
      ofSteps.add(
          step.isCommit()
              ? open.named(step.bytes(), step.nameStart(), step.nameEnd())
              : open.named(step.object()));
    }
    for (int from = first; from < open.count(); from += LeaseCache.MOST_PREFETCHED) {
      cache.prefetch(open, from, Math.min(from + LeaseCache.MOST_PREFETCHED, open.count()));
    }
    for (int i = 0; i < steps.size(); i++) {
      if (steps.get(i).isCommit() || steps.get(i).other().hasClaim()) {
        loaded(ofSteps.get(i));
      }
    }
    return ofSteps;
  }

  /** As of the last commit. */
  public Lease committed(String object) {
    byte[] cached = cache.get(LeaseKey.of(object));
    return cached != null ? Records.parse(Lease.parser(), cached) : readPastTheCache(object);
  }

  /** The same, for a lease that an entry will soon need. */
  public Lease keepCommitted(String object) {
    return Records.parse(Lease.parser(), keepStored(object));
  }

  /** The same, but only its {@link OpenLease#standing}. */
  public Lease keepStanding(String object) {
    glanced.key.set(object);
    if (!cache.tryToLoad(glanced)) {
      byte[] stored = keep(glanced.key, table.get(rowOf(glanced.key)));
      glanced.load(stored, 0, stored.length);
    }
    return glanced.standing();
  }

  /** The same in its stored form, which is empty if there is no lease. */
  public byte[] keepStored(String object) {
    LeaseKey key = LeaseKey.of(object);
    byte[] value = cache.get(key);
    return value != null ? value : keep(key, table.get(rowOf(key)));
  }

  /** The same, for a caller who has it from a replica that had applied this index. */
  public byte[] keepStored(String object, byte[] known, long knownAtIndex) {
    LeaseKey key = LeaseKey.of(object);
    byte[] value = cache.get(key);
    return value != null
        ? value
        : keep(key, table.get(rowOf(key), known.length == 0 ? null : known, knownAtIndex));
  }

  /** The same, or null if that would take a read of the table. */
  public byte[] storedIfCached(String object) {
    return cache.get(LeaseKey.of(object));
  }

  /** The same, or null if that would probably take a read of the disk. */
  public byte[] keepStoredIfInMemory(String object) {
    LeaseKey key = LeaseKey.of(object);
    byte[] value = cache.get(key);
    if (value != null) {
      return value;
    }
    Glimpse row = table.glimpse(rowOf(key));
    return row.isKnown() ? keep(key, row.value()) : null;
  }

  private byte[] keep(LeaseKey key, byte[] row) {
    byte[] value = Objects.requireNonNullElse(row, NONE);
    cache.put(key, value, 0, value.length);
    return value;
  }

  /** Reads the leases on another thread, as they are now or later. It may also never happen. */
  public void readAside(List<String> objects, Consumer<List<Lease>> then) {
    table.readAside(() -> then.accept(objects.stream().map(this::readPastTheCache).toList()));
  }

  /** Any thread may call this. */
  public Lease readPastTheCache(String object) {
    return Records.parse(Lease.parser(), readStoredPastTheCache(object));
  }

  public byte[] readStoredPastTheCache(String object) {
    return stored(LeaseKey.of(object));
  }

  /** An empty lease deletes the row. */
  public void put(String object, Lease lease) {
    OpenLease held = open.named(object);
    held.load(lease);
    held.isChanged = true;
    if (recorder != null) {
      recorder.accept(object, lease);
    }
  }

  /** To be called just before the table commits. */
  public void stage() {
    for (int i = 0; i < open.count(); i++) {
      OpenLease lease = open.get(i);
      if (lease.isChanged) {
        Row row = Rows.lease(table.newRow(), lease.key).beginValue();
        lease.addTo(row);
        table.put(row.valueStart() < row.valueEnd() ? row : Rows.lease(table.newRow(), lease.key));
        cache.put(lease.key, row.valueBytes(), row.valueStart(), row.valueEnd());
      }
    }
    open.clear();
    ofSteps.clear();
  }

  private OpenLease loaded(OpenLease lease) {
    if (!lease.isLoaded && !cache.tryToLoad(lease)) {
      byte[] stored = stored(lease.key);
      lease.load(stored, 0, stored.length);
    }
    return lease;
  }

  private byte[] stored(LeaseKey key) {
    return Objects.requireNonNullElse(table.get(rowOf(key)), NONE);
  }

  private static byte[] rowOf(LeaseKey key) {
    return Rows.lease(new Row(), key).copyOfKey();
  }
}
