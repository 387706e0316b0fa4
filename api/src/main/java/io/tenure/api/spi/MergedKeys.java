package io.tenure.api.spi;

import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.exc.MismatchedInputException;

/** Two members of a JSON object would be the same key of a map. */
public final class MergedKeys extends MismatchedInputException {
  private static final long serialVersionUID = 1;

  MergedKeys(JsonParser in) {
    super(in, "two of the map's keys are the same", Map.class);
  }
}
