package io.tenure.api.spi;

import tools.jackson.core.JsonEncoding;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.ContentReference;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.UTF8StreamJsonParser;
import tools.jackson.core.sym.ByteQuadsCanonicalizer;

/**
 * Makes parsers that share no table of member names. Jackson's own factory keeps thousands of the
 * names that its parsers have seen, however long they are, so a client could fill the heap.
 *
 * <p>So the table is switched off. Jackson would then read bytes with its parser for text, which
 * knows no byte offsets and replaces malformed UTF-8. So the parser of bytes is made here, unless
 * the encoding is to be detected.
 */
public final class ForgetfulJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  private final JsonFactory settings;

  public ForgetfulJsonFactory(JsonFactory settings) {
    // Rebuilding a factory forgets its pool.
    super(
        settings
            .rebuild()
            .recyclerPool(settings._getRecyclerPool())
            .disable(Feature.CANONICALIZE_PROPERTY_NAMES));
    this.settings = settings;
  }

  @Override
  public ForgetfulJsonFactory copy() {
    return new ForgetfulJsonFactory(settings);
  }

  /** One that learns names has a table of its own, which goes with it. */
  ReusedParser createReusedParser(ObjectReadContext context, boolean learnsNames) {
    ByteQuadsCanonicalizer names =
        learnsNames
            ? ByteQuadsCanonicalizer.createRoot().makeChild(0)
            : _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures);
    return new ReusedParser(
        context,
        _createContext(ContentReference.redacted(), false, JsonEncoding.UTF8),
        context.getStreamReadFeatures(_streamReadFeatures),
        context.getFormatReadFeatures(_formatReadFeatures),
        names);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext context, IOContext io, byte[] text, int offset, int length) {
    if (isEnabled(Feature.CHARSET_DETECTION)) {
      return super._createParser(context, io, text, offset, length);
    }
    _checkRangeBoundsForByteArray(text, offset, length);
    io.setEncoding(JsonEncoding.UTF8);
    return new UTF8StreamJsonParser(
        context,
        io,
        context.getStreamReadFeatures(_streamReadFeatures),
        context.getFormatReadFeatures(_formatReadFeatures),
        null,
        _byteSymbolCanonicalizer.makeChildOrPlaceholder(_factoryFeatures),
        text,
        offset,
        offset + length,
        0,
        false);
  }
}
