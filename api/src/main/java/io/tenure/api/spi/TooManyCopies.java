package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.databind.exc.MismatchedInputException;

/** Reading this JSON would take far more memory than its size suggests. */
public final class TooManyCopies extends MismatchedInputException {
  public static final String ADVICE =
      "is too deep for its size; put the names of types first in their objects";

  private static final long serialVersionUID = 1;

  TooManyCopies(JsonParser in) {
    super(in, "the JSON " + ADVICE, Object.class);
  }
}
