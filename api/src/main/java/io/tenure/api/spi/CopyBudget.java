package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamLocation;
import tools.jackson.core.util.JsonParserDelegate;
import tools.jackson.databind.cfg.ContextAttributes;

/**
 * Bounds the tokens that Jackson copies in one reading. It copies the members that come before a
 * type's name, and does so again at each level of a recursive type, which takes the size times the
 * depth.
 */
final class CopyBudget {
  /** For the mapper of a caller's arguments. What was saved or returned must stay readable. */
  static final ContextAttributes MARK =
      ContextAttributes.getEmpty().withSharedAttribute(CopyBudget.class, true);

  private static final long LEAST_TOKENS = 2 << 20;

  /** Every token takes a byte or more, so any input may be copied twice. */
  private static final int TOKENS_PER_BYTE = 2;

  private long copiedTokens;

  /**
   * Returns a view of {@code source} that throws {@link TooManyCopies} once the budget is spent.
   *
   * @param original the parser with which the reading began
   */
  JsonParser counting(JsonParser source, JsonParser original) {
    return new JsonParserDelegate(source) {
      @Override
      public JsonToken nextToken() {
        if (++copiedTokens > LEAST_TOKENS && copiedTokens > TOKENS_PER_BYTE * offsetOf(original)) {
          throw new TooManyCopies(source);
        }
        return super.nextToken();
      }
    };
  }

  private static long offsetOf(JsonParser in) {
    TokenStreamLocation location = in.currentLocation();
    return Math.max(location.getByteOffset(), location.getCharOffset());
  }
}
