package io.tenure.store.shard;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.kv.Snapshot;
import io.tenure.kv.Table;
import io.tenure.wire.Lease;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;

/** The index of the second copies that a shard keeps. {@link HomeAudit} finds them. */
final class SecondCopies {
  private static final byte[] NO_VALUE = {0};

  private final Table table;
  private final Set<String> objects = new ConcurrentSkipListSet<>();

  SecondCopies(Table table) {
    this.table = table;
    table.scan(
        Rows.secondCopies(),
        new byte[0],
        Snapshot.end(),
        /* downwards= */ false,
        (name, _) -> objects.add(new String(name, UTF_8)));
  }

  /** Any thread may ask. */
  Stream<String> objects() {
    return objects.stream();
  }

  void adopt(String object, Lease lease) {
    if (lease.getIsSecondCopy()) {
      objects.add(object);
      table.putIn(Rows.secondCopies(), object.getBytes(UTF_8), NO_VALUE);
    }
  }

  void remove(String object) {
    if (objects.remove(object)) {
      table.putIn(Rows.secondCopies(), object.getBytes(UTF_8), null);
    }
  }
}
