package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.api.SqlException;
import io.tenure.runtime.HostFault;
import io.tenure.runtime.SocketOutput;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import io.tenure.runtime.outgoing.CallJournal;
import io.tenure.runtime.outgoing.Outgoing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;

/**
 * Checks a file that some tool has changed, as an object's next migration will. It serves the file
 * to SQLite as that object's rows, so the same guards apply as on a host.
 */
final class EditedDatabase implements TurnState {
  @FunctionalInterface
  interface Pages {
    ByteString baseOf(int page) throws IOException;
  }

  private final Map<ByteString, ByteString> firstRows;
  private final Pages pages;

  private EditedDatabase(Map<ByteString, ByteString> firstRows, Pages pages) {
    this.firstRows = firstRows;
    this.pages = pages;
  }

  /**
   * Tools have foreign keys off unless they are told otherwise.
   *
   * @throws IllegalArgumentException with the reason
   */
  static void requireSound(Map<ByteString, ByteString> firstRows, Pages pages) {
    try {
      SqliteLibrary.require();
      InstantSource clock = InstantSource.system();
      var connection = new Connection(/* isForMigration= */ true);
      try {
        connection.attach(new Database(new EditedDatabase(firstRows, pages), clock), clock);
        Migrations.requireSoundForeignKeys(connection);
      } finally {
        connection.close();
      }
    } catch (SqlException | Violation | HostFault e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  @Override
  public ByteString get(ByteString key) {
    return firstRows.get(key);
  }

  /** A database that is only read asks for one page at a time. */
  @Override
  public List<Map.Entry<ByteString, ByteString>> range(
      ByteString from, ByteString to, int limit, boolean downwards) {
    try {
      ByteString base = pages.baseOf(from.asReadOnlyByteBuffer().slice().getInt(1));
      return base.isEmpty() ? List.of() : List.of(Map.entry(from, base));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void put(ByteString key, ByteString value) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void delete(ByteString key) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void clear(ByteString from, ByteString to) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deleteObject() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void dropEvents() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long emit(ByteString json) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(SocketOutput output) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void post(Outgoing item) {
    throw new UnsupportedOperationException();
  }

  @Override
  public CallJournal callJournal() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long lastEvent() {
    throw new UnsupportedOperationException();
  }
}
