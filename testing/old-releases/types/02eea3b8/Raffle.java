package stored;

import io.tenure.api.*;

/** Its retry pays only once if the secret behind `randomId()` has been kept. */
public final class Raffle extends Tally {
  public void draw() {
    String receipt = object(Tally.class, name() + "-bank").independently().call(Tally::add, randomId());
    if (Era.isOld()) {
      throw new CallFailed("timeout", "not yet");
    }
    add("settled with " + receipt + ",");
  }
}
