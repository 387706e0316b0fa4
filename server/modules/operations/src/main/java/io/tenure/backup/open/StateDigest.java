package io.tenure.backup.open;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackedUpObject;
import io.tenure.backup.BackupException;
import io.tenure.backup.Scratch;
import io.tenure.runtime.alarms.AlarmTable;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.sql.SqliteFile;
import io.tenure.runtime.values.ValueJson;
import io.tenure.wire.Entry;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Says whether two sets of rows are the same state, as an export has it. So it passes over the
 * counts and fingerprints of maps, the retries of alarms, and how a database's pages are stored.
 */
public final class StateDigest implements AutoCloseable {
  /** One object's rows, in any order but that a database's must be in that of their keys. */
  @FunctionalInterface
  public interface Rows {
    void forEach(BackedUpObject.Visitor visitor)
        throws BackupException, IOException, InterruptedException;
  }

  private final Path file;
  private BigInteger sum = BigInteger.ZERO;

  /** Null unless the object has one. */
  private SqliteFile database;

  private StateDigest(Path file) {
    this.file = file;
  }

  /** It is zero for an object without state. */
  public static BigInteger of(Rows rows, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    try (var digest = new StateDigest(scratch.newPath())) {
      rows.forEach(digest::add);
      if (digest.database != null) {
        digest.add(ByteString.EMPTY, digest.database.finish());
      }
      return digest.sum;
    }
  }

  private void add(Entry row) throws IOException {
    FieldRow field = FieldRow.of(row.getKey()).orElse(null);
    if (SqliteFile.hasRow(row.getKey())) {
      database = database != null ? database : new SqliteFile(file);
      database.add(row.getKey(), row.getValue());
    } else if (row.getKey().equals(AlarmTable.KEY)) {
      String alarms = Entries.alarmsIn(row.getValue());
      if (!alarms.equals(Entries.alarmsIn(null))) {
        add(row.getKey(), ByteString.copyFromUtf8(alarms));
      }
    } else if (field == null || field instanceof FieldRow.LogHead) {
      add(row.getKey(), row.getValue());
    } else if (!(field instanceof FieldRow.MapHead || field instanceof FieldRow.MapFingerprint)) {
      add(row.getKey(), asExported(row.getValue()));
    }
  }

  /** Writers of JSON differ in what they escape. */
  private static ByteString asExported(ByteString value) {
    return ValueJson.isText(value)
        ? ValueJson.of(value).map(ByteString::copyFromUtf8).orElse(value)
        : value;
  }

  private void add(ByteString key, ByteString value) {
    byte[] row = Entry.newBuilder().setKey(key).setValue(value).build().toByteArray();
    try {
      sum = sum.add(new BigInteger(MessageDigest.getInstance("SHA-256").digest(row)));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }

  @Override
  public void close() throws IOException {
    if (database != null) {
      database.close();
      Files.delete(file);
    }
  }
}
