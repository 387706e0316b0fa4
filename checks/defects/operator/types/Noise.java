import io.tenure.api.*;
import java.util.*;

public final class Noise extends DurableObject {
  private final Cell<byte[]> bytes = cell("bytes", new byte[0]);

  public int fill(int seed, int size) {
    byte[] drawn = new byte[size];
    new Random(seed).nextBytes(drawn);
    bytes.set(drawn);
    return hash();
  }

  @ReadOnly
  public int hash() {
    return Arrays.hashCode(bytes.get());
  }
}
