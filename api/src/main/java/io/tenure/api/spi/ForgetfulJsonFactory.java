package io.tenure.api.spi;

import java.io.InputStream;
import java.io.Reader;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.JsonFactory;

/**
 * Makes parsers that share no table of member names. Jackson's own factory keeps thousands of the
 * names that its parsers have seen, however long they are, so a client could fill the heap.
 *
 * <p>Jackson has a switch for that table, but then reads bytes with another parser, which knows no
 * byte offsets and replaces malformed UTF-8. So each parser comes from a copy of the factory.
 */
public final class ForgetfulJsonFactory extends JsonFactory {
  private static final long serialVersionUID = 1;

  public ForgetfulJsonFactory(JsonFactory settings) {
    super(settings);
  }

  @Override
  public ForgetfulJsonFactory copy() {
    return new ForgetfulJsonFactory(this);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext context, IOContext io, byte[] text, int offset, int length) {
    return copy().parserOf(context, io, text, offset, length);
  }

  @Override
  protected JsonParser _createParser(
      ObjectReadContext context,
      IOContext io,
      char[] text,
      int offset,
      int length,
      boolean isRecyclable) {
    return copy().parserOf(context, io, text, offset, length, isRecyclable);
  }

  @Override
  protected JsonParser _createParser(ObjectReadContext context, IOContext io, InputStream in) {
    return copy().parserOf(context, io, in);
  }

  @Override
  protected JsonParser _createParser(ObjectReadContext context, IOContext io, Reader in) {
    return copy().parserOf(context, io, in);
  }

  private JsonParser parserOf(
      ObjectReadContext context, IOContext io, byte[] text, int offset, int length) {
    return super._createParser(context, io, text, offset, length);
  }

  private JsonParser parserOf(
      ObjectReadContext context,
      IOContext io,
      char[] text,
      int offset,
      int length,
      boolean isRecyclable) {
    return super._createParser(context, io, text, offset, length, isRecyclable);
  }

  private JsonParser parserOf(ObjectReadContext context, IOContext io, InputStream in) {
    return super._createParser(context, io, in);
  }

  private JsonParser parserOf(ObjectReadContext context, IOContext io, Reader in) {
    return super._createParser(context, io, in);
  }
}
