package io.tenure.backup.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The files of one backup, by their relative names. Any thread may use it. */
public interface BackupStorage extends AutoCloseable {
  /** No file of a backup is larger. One that is larger is read only this far. */
  int MOST_FILE_BYTES = 64 << 20;

  /** Returns once the file is durable. No reader ever sees a part of it. */
  void write(String name, byte[] content) throws IOException;

  /**
   * As {@link #write}, but never replaces a file, however many write at once.
   *
   * @return false if another has that name, in which case nothing has changed
   */
  boolean create(String name, byte[] content) throws IOException;

  /** The files by which writers that have not finished keep others from creating this one. */
  default List<String> claims(String name) throws IOException {
    return List.of();
  }

  /** Empty if there is no such file. */
  Optional<byte[]> read(String name) throws IOException;

  void delete(String name) throws IOException;

  /** Where the files of a jurisdiction's shards lie. Empty if the operator has not said. */
  default Optional<BackupStorage> partFor(String jurisdiction) {
    return jurisdiction.isEmpty() ? Optional.of(this) : Optional.empty();
  }

  @Override
  default void close() {}
}
