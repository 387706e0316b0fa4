package io.tenure.backup.storage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A backup's own place, which has its manifest, and a further one for each jurisdiction. */
public record SplitStorage(BackupStorage main, Map<String, BackupStorage> parts)
    implements BackupStorage {
  @Override
  public Optional<BackupStorage> partFor(String jurisdiction) {
    return Optional.ofNullable(jurisdiction.isEmpty() ? main : parts.get(jurisdiction));
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    main.write(name, content);
  }

  @Override
  public boolean create(String name, byte[] content) throws IOException {
    return main.create(name, content);
  }

  @Override
  public List<String> claims(String name) throws IOException {
    return main.claims(name);
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    return main.read(name);
  }

  @Override
  public Optional<byte[]> read(String name, int offset, int length) throws IOException {
    return main.read(name, offset, length);
  }

  @Override
  public List<Listed> list(String folder, String after, int most) throws IOException {
    return main.list(folder, after, most);
  }

  @Override
  public void delete(String name) throws IOException {
    main.delete(name);
  }

  @Override
  public void deleteEarlierVersions(String folder) throws IOException {
    main.deleteEarlierVersions(folder);
  }

  @Override
  public void close() {
    main.close();
    parts.values().forEach(BackupStorage::close);
  }
}
