package io.tenure.backup.archive;

import io.tenure.backup.storage.BackupStorage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** One store's way to a place, on which each write and delete may wait, fail or be repeated. */
final class FaultyStorage implements BackupStorage {
  interface Request {
    void make() throws IOException;
  }

  interface Fault {
    /** Makes the request any number of times. */
    void pass(boolean isWrite, String name, Request request) throws IOException;
  }

  static final Fault NONE = (_, _, request) -> request.make();

  volatile Fault fault = NONE;
  private final BackupStorage place;

  FaultyStorage(BackupStorage place) {
    this.place = place;
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    fault.pass(/* isWrite= */ true, name, () -> place.write(name, content));
  }

  @Override
  public void delete(String name) throws IOException {
    fault.pass(/* isWrite= */ false, name, () -> place.delete(name));
  }

  @Override
  public boolean create(String name, byte[] content) {
    throw new UnsupportedOperationException("an archive replaces its files");
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    return place.read(name);
  }

  @Override
  public Optional<byte[]> read(String name, int offset, int length) throws IOException {
    return place.read(name, offset, length);
  }

  @Override
  public List<Listed> list(String folder, String after, int most) throws IOException {
    return place.list(folder, after, most);
  }
}
