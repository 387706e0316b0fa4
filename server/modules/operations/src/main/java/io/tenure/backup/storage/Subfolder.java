package io.tenure.backup.storage;

import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** The files of another storage whose names begin so. Closing it leaves that open. */
record Subfolder(BackupStorage whole, String start) implements BackupStorage {
  /** Whoever has opened the folder has chosen its place already. */
  @Override
  public Optional<BackupStorage> partFor(String jurisdiction) {
    return Optional.of(this);
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    whole.write(start + name, content);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return whole.create(start + name, content);
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    return whole.read(start + name);
  }

  @Override
  public Optional<byte[]> read(String name, int offset, int length) throws IOException {
    return whole.read(start + name, offset, length);
  }

  @Override
  public List<Listed> list(String folder, String after, int most) throws IOException {
    return whole.list(start + folder, after.isEmpty() ? "" : start + after, most).stream()
        .map(file -> new Listed(file.name().substring(start.length()), file.bytes()))
        .toList();
  }

  @Override
  public void delete(String name) throws IOException {
    whole.delete(start + name);
  }

  @Override
  public void deleteEarlierVersions(String folder) throws IOException {
    whole.deleteEarlierVersions(start + folder);
  }
}
