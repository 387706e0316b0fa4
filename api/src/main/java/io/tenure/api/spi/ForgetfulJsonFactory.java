package io.tenure.api.spi;

import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Makes parsers that share no table of member names. Jackson's own factory keeps thousands of the
 * names that its parsers have seen, however long they are, so a client could fill the heap.
 *
 * <p>For text, the table is switched off. Without one, Jackson would read bytes with its parser for
 * text, which knows no byte offsets and replaces malformed UTF-8. So each parser of an array of
 * bytes gets a table of its own.
 */
public final class ForgetfulJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  private final JsonFactory settings;

  public ForgetfulJsonFactory(JsonFactory settings) {
    super(settings.rebuild().disable(Feature.CANONICALIZE_PROPERTY_NAMES));
    this.settings = settings;
  }

  @Override
  public ForgetfulJsonFactory copy() {
    return new ForgetfulJsonFactory(settings);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext context, IOContext io, byte[] text, int offset, int length) {
    return new SingleUse(settings).parserOf(context, io, text, offset, length);
  }

  /** A copy of a factory starts with an empty table. */
  private static final class SingleUse extends JsonFactory {
    private static final long serialVersionUID = 1;

    SingleUse(JsonFactory settings) {
      super(settings);
    }

    JsonParser parserOf(
        ObjectReadContext context, IOContext io, byte[] text, int offset, int length) {
      return _createParser(context, io, text, offset, length);
    }
  }
}
