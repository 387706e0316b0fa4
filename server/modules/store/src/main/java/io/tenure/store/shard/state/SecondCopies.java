package io.tenure.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.store.shard.rows.Rows;
import io.tenure.wire.Lease;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The index of the second copies that a shard keeps. {@code HomeAudit} finds them. */
public final class SecondCopies {
  private static final byte[] NO_VALUE = {0};

  private final Table table;
  private final Set<String> objects = new ConcurrentSkipListSet<>();

  public SecondCopies(Table table) {
    this.table = table;
    table.scan(
        Rows.secondCopies(),
        new byte[0],
        Snapshot.end(),
        /* downwards= */ false,
        (name, _) -> objects.add(new String(name, UTF_8)));
  }

  /** Any thread may ask. */
  public Stream<String> objects() {
    return objects.stream();
  }

  public void adopt(String object, Lease lease) {
    if (lease.getIsSecondCopy()) {
      objects.add(object);
      table.putIn(Rows.secondCopies(), object.getBytes(UTF_8), NO_VALUE);
    }
  }

  public void remove(String object) {
    if (objects.remove(object)) {
      table.putIn(Rows.secondCopies(), object.getBytes(UTF_8), null);
    }
  }
}
