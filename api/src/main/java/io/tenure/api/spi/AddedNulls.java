package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;

/**
 * Skips an unknown member that is null, in what another object has written. A newer jar has added
 * that member and left it empty, so an older jar loses nothing by going on without it.
 */
final class AddedNulls extends DeserializationProblemHandler {
  @Override
  public boolean handleUnknownProperty(
      DeserializationContext context,
      JsonParser in,
      ValueDeserializer<?> reader,
      Object owner,
      String name) {
    return in.hasToken(JsonToken.VALUE_NULL) && GetterMarks.areCompleteIn(context);
  }
}
