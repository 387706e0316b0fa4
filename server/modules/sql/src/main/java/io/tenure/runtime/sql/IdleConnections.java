package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;

/**
 * The process's connections that no turn is using. They belong to no object: any database with the
 * same {@link Fingerprint} may take one, with its parsed schema and its prepared statements. So a
 * million objects of one type need about as many connections as there are threads. Only a database
 * with virtual tables needs one of its own.
 */
final class IdleConnections {
  static final IdleConnections OF_PROCESS = new IdleConnections();

  private static final long MOST_BYTES = 64 << 20;

  /** Both the map and each queue have the most recently used last. */
  private final LinkedHashMap<ByteString, ArrayDeque<Connection>> byFingerprint =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  private long bytes;

  private IdleConnections() {}

  /** Prefers a connection that still has the database's pages, and makes a new one if none fits. */
  synchronized Connection take(Database database) {
    ByteString fingerprint = database.schema().fingerprint();
    ArrayDeque<Connection> fitting = byFingerprint.get(fingerprint);
    if (fitting == null) {
      return new Connection(/* isForMigration= */ false);
    }
    Connection chosen = fitting.getLast();
    for (Connection connection : fitting) {
      chosen = connection.hasPagesOf(database) ? connection : chosen;
    }
    return chosen.hasPagesOf(database) || chosen.canChangeDatabase()
        ? remove(fingerprint, fitting, chosen)
        : new Connection(/* isForMigration= */ false);
  }

  /** Keeps the connection or closes it, and closes the oldest ones if there are too many. */
  void giveBack(Connection connection) {
    ByteString fingerprint = connection.detach();
    Connection surplus = fingerprint == null ? connection : add(fingerprint, connection);
    for (; surplus != null; surplus = takeSurplus()) {
      surplus.close();
    }
  }

  private synchronized Connection add(ByteString fingerprint, Connection connection) {
    byFingerprint.computeIfAbsent(fingerprint, _ -> new ArrayDeque<>(2)).add(connection);
    bytes += connection.memory.bytes();
    return takeSurplus();
  }

  private synchronized Connection takeSurplus() {
    if (bytes <= MOST_BYTES) {
      return null;
    }
    var oldest = byFingerprint.firstEntry();
    return remove(oldest.getKey(), oldest.getValue(), oldest.getValue().getFirst());
  }

  private Connection remove(
      ByteString fingerprint, ArrayDeque<Connection> queue, Connection connection) {
    queue.removeLastOccurrence(connection);
    if (queue.isEmpty()) {
      byFingerprint.remove(fingerprint);
    }
    bytes -= connection.memory.bytes();
    return connection;
  }
}
