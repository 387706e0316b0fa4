import io.tenure.api.*;

/** Clerks whose messages make them call one desk. */
public final class Clerk extends DurableObject {
  private final Cell<Long> count = cell("count", 0L);

  public long take() { return count.update(n -> n + 1); }
  public long file(String desk) { return desk.isEmpty() ? take() : object(Clerk.class, desk).call(Clerk::take); }

  public void spread(int from, int count, String desk) {
    for (int i = from; i < from + count; i++) object(Clerk.class, "c" + i).send(Clerk::file, desk);
  }
}
