package io.tenure.api.spi;

import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.cfg.ContextAttributes;

/**
 * Marks a reading of JSON that an earlier jar or release may have saved, such as a pending message
 * or effect. A class may have been renamed since, and text that was let in then must stay readable.
 */
public final class SavedJson {
  /** For the mapper or the reader of such JSON. */
  public static final ContextAttributes MARK =
      ContextAttributes.getEmpty().withSharedAttribute(SavedJson.class, true);

  private SavedJson() {}

  static boolean isReadBy(DeserializationContext context) {
    return context.getAttribute(SavedJson.class) != null;
  }
}
