package io.tenure.store.shard;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.group.Records;
import io.tenure.kv.Table;
import io.tenure.wire.Lease;
import io.tenure.wire.LeaseOrBuilder;
import io.tenure.wire.Operations.Step;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Every object's lease. Each commit is checked against one, so the recent ones stay in memory. */
final class Leases {
  private static final byte[] ALONE = {};

  /** A lease that the entry which is being applied has looked at. */
  private static final class Open {
    byte[] row;
    Lease.Builder lease;
    boolean isChanged;
  }

  private final Table table;
  private final RowCache cache;
  private Map<String, Open> open = new HashMap<>();

  Leases(Table table, LongSupplier cacheBytes) {
    this.table = table;
    this.cache = new RowCache(cacheBytes);
  }

  /** As the entry that is being applied has left it so far. */
  Lease of(String object) {
    return open(object).lease.build();
  }

  /** The same without a copy, so it follows later edits. */
  LeaseOrBuilder view(String object) {
    return open(object).lease;
  }

  /** Changes to the result are changes to the lease, until the entry ends. */
  Lease.Builder edit(String object) {
    Open held = open(object);
    held.isChanged = true;
    return held.lease;
  }

  /** Looks at the leases that a batch will need, which is quicker for all together. */
  void openAll(List<Step> operations) {
    byte[][] rows = new byte[operations.size()][];
    Arrays.setAll(rows, i -> Rows.lease(operations.get(i).object()));
    cache.prefetch(rows);
    for (int i = 0; i < rows.length; i++) {
      String object = operations.get(i).object();
      if (operations.get(i).isCommit() && !open.containsKey(object)) {
        open(object, rows[i]);
      }
    }
  }

  /** As of the last commit. */
  Lease committed(String object) {
    return read(Rows.lease(object));
  }

  /** The same, for a lease that an entry will soon need. */
  Lease keepCommitted(String object) {
    byte[] row = Rows.lease(object);
    byte[] value = cache.get(row);
    if (value == null) {
      value = Objects.requireNonNullElse(table.get(row), new byte[0]);
      cache.put(row, value);
    }
    return Records.parse(Lease.parser(), value);
  }

  /** Reading a row leaves it in the table's own cache. */
  void fetchAhead(List<String> objects) {
    List<byte[]> rows =
        objects.stream().map(Rows::lease).filter(row -> cache.get(row) == null).toList();
    if (!rows.isEmpty()) {
      table.readAside(() -> rows.forEach(table::get));
    }
  }

  /** Reads the leases on another thread, as they are now or later. It may also never happen. */
  void readAside(List<String> objects, Consumer<List<Lease>> then) {
    table.readAside(() -> then.accept(objects.stream().map(this::readPastTheCache).toList()));
  }

  /** Any thread may call this. */
  Lease readPastTheCache(String object) {
    return Records.parse(Lease.parser(), table.get(Rows.lease(object)));
  }

  /** An empty lease deletes the row. */
  void put(String object, Lease lease) {
    Open held = open(object);
    held.lease = lease.toBuilder();
    held.isChanged = true;
  }

  /** To be called just before the table commits. */
  void stage() {
    for (Open held : open.values()) {
      if (held.isChanged) {
        byte[] value = held.lease.build().toByteArray();
        table.putIn(held.row, ALONE, value.length == 0 ? null : value);
        cache.put(held.row, value);
      }
    }
    // A map that is cleared stays as large as it ever was, and takes that long to go through.
    open = HashMap.newHashMap(open.size());
  }

  private Open open(String object) {
    Open held = open.get(object);
    return held != null ? held : open(object, Rows.lease(object));
  }

  private Open open(String object, byte[] row) {
    var held = new Open();
    held.row = row;
    held.lease = Lease.newBuilder();
    byte[] stored = find(row);
    if (stored != null) {
      try {
        held.lease.mergeFrom(stored);
      } catch (InvalidProtocolBufferException e) {
        throw new IllegalStateException("a stored record is unreadable", e);
      }
    }
    open.put(object, held);
    return held;
  }

  private Lease read(byte[] row) {
    return Records.parse(Lease.parser(), find(row));
  }

  private byte[] find(byte[] row) {
    byte[] cached = cache.get(row);
    return cached != null ? cached : table.get(row);
  }
}
