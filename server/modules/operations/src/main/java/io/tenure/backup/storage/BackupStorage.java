package io.tenure.backup.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The files of a backup or an archive, by their relative names. Any thread may use it. */
public interface BackupStorage extends AutoCloseable {
  /** No file of a backup is larger. One that is larger is read only this far. */
  int MOST_FILE_BYTES = 64 << 20;

  /** As many as S3 lists at once. */
  int MOST_LISTED = 1000;

  record Listed(String name, long bytes) {}

  @FunctionalInterface
  interface Visitor {
    /** Returns whether it wants the next. */
    boolean visit(Listed file) throws IOException;
  }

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

  /** The same for a part of the file. It is shorter if the file ends first. */
  Optional<byte[]> read(String name, int offset, int length) throws IOException;

  /**
   * The first files at any depth of a folder whose names sort after the given one, in that order.
   * There are fewer than were asked for only if there are no more.
   *
   * @param folder empty, or with a slash at its end
   */
  List<Listed> list(String folder, String after, int most) throws IOException;

  default List<Listed> list(String folder, String after) throws IOException {
    return list(folder, after, MOST_LISTED);
  }

  default void visit(String folder, String after, Visitor visitor) throws IOException {
    for (List<Listed> page = list(folder, after); ; page = list(folder, page.getLast().name())) {
      for (Listed file : page) {
        if (!visitor.visit(file)) {
          return;
        }
      }
      if (page.size() < MOST_LISTED) {
        return;
      }
    }
  }

  default List<Listed> listAll(String folder) throws IOException {
    List<Listed> files = new ArrayList<>();
    visit(folder, "", files::add);
    return files;
  }

  /** The folder has a slash at its end. */
  default BackupStorage within(String folder) {
    return new Subfolder(this, folder);
  }

  /** It is no failure if there is no such file. */
  void delete(String name) throws IOException;

  /** Deletes for good whatever the place has kept of this folder's replaced and deleted files. */
  default void deleteEarlierVersions(String folder) throws IOException {}

  /** Where the files of a jurisdiction's shards lie. Empty if the operator has not said. */
  default Optional<BackupStorage> partFor(String jurisdiction) {
    return jurisdiction.isEmpty() ? Optional.of(this) : Optional.empty();
  }

  @Override
  default void close() {}
}
