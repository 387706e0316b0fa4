import io.tenure.api.*;

/** Stores many small entries in one turn, within the 16 MiB that a turn may write. */
public final class Importer extends DurableObject {
  private final Cell<Long> imports = cell("imports", 0L);
  private final DurableMap<Boolean> ids = map("i", Boolean.class);

  public long load(int count) {
    for (long i = 0; i < count; i++) {
      ids.put(Long.toString(i * 1_000_003 % 1_679_609, 36), true);
    }
    return imports.update(it -> it + 1);
  }

  @ReadOnly
  public long size() {
    return ids.size();
  }
}
