package io.tenure.bench.check;

import java.io.Serial;

/** An answer that a correct cluster could not have given. */
public final class WrongAnswer extends RuntimeException {
  @Serial private static final long serialVersionUID = 1;

  public WrongAnswer(String why) {
    super(why, null, false, false);
  }
}
