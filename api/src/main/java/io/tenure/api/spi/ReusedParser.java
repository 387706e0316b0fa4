package io.tenure.api.spi;

import static java.nio.charset.StandardCharsets.UTF_8;

import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TreeNode;
import tools.jackson.core.io.IOContext;
import tools.jackson.core.json.UTF8StreamJsonParser;
import tools.jackson.core.sym.ByteQuadsCanonicalizer;
import tools.jackson.core.type.ResolvedType;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.deser.DeserializationContextExt;

/**
 * A parser that its thread keeps for the next text, since making one costs as much as parsing a
 * small call. To Jackson the texts are a series of values, which it can read one after another. One
 * that has not come to the end of its text is not kept.
 *
 * <p>It learns the names of members, so that it need not make a string of each. Clients choose
 * those, so one that has learnt many is not kept either, and its successor learns none.
 */
public final class ReusedParser extends UTF8StreamJsonParser {
  /** A longer text may have made the buffers grow. */
  private static final int LONGEST_TEXT_BYTES = 4 << 10;

  /** The most that the texts with new names may have in all, which bounds those names. */
  private static final int MOST_LEARNT_BYTES = 16 << 10;

  /** After so many texts, a parser that learns no names makes way for one that does. */
  private static final int MOST_TEXTS_UNLEARNT = 4096;

  private static final byte[] NO_TEXT = {};
  private static final Pool OF_ARGUMENTS = new Pool(ReusedParser::forArguments);

  /** Parsers that all have the same settings. */
  public static final class Pool {
    private final ThreadLocal<Spares> ofThread = ThreadLocal.withInitial(Spares::new);
    private final Maker maker;

    /** Its parsers give only tokens, and bind no values. */
    public Pool(ForgetfulJsonFactory factory) {
      this(learnsNames -> factory.createReusedParser(ObjectReadContext.empty(), learnsNames));
    }

    private Pool(Maker maker) {
      this.maker = maker;
    }

    /** The same thread must {@link ReusedParser#release} it, once. */
    public ReusedParser of(byte[] text, int start, int end) {
      Spares spares = ofThread.get();
      boolean isShort = end - start <= LONGEST_TEXT_BYTES;
      ReusedParser parser = isShort ? spares.first : null;
      if (parser == null) {
        parser = maker.make(isShort && spares.mayLearn);
        parser.owner = spares;
        spares.mayLearn &= !isShort;
      } else {
        spares.first = parser.nextSpare;
      }
      parser.begin(text, start, end);
      return parser;
    }
  }

  /** A thread needs two while it reads JSON inside a string. */
  private static final class Spares {
    ReusedParser first;

    /** A table costs more than it saves, if its parser is soon dropped. So few get one. */
    boolean mayLearn = true;
  }

  private interface Maker {
    ReusedParser make(boolean learnsNames);
  }

  private Spares owner;
  private ReusedParser nextSpare;
  private boolean mayBeKept;
  private int knownNames;
  private int learntBytes;
  private int textBytes;
  private int textsUnlearnt;

  ReusedParser(
      ObjectReadContext context,
      IOContext io,
      int streamFeatures,
      int formatFeatures,
      ByteQuadsCanonicalizer names) {
    super(context, io, streamFeatures, formatFeatures, null, names, NO_TEXT, 0, 0, 0, false);
  }

  /** A parser of {@link JsonMapping#ARGUMENTS}. The same thread must {@link #release} it, once. */
  public static ReusedParser of(byte[] text, int start, int end) {
    return OF_ARGUMENTS.of(text, start, end);
  }

  private static ReusedParser forArguments(boolean learnsNames) {
    DeserializationContextExt context = JsonMapping.ARGUMENTS._deserializationContext();
    var factory = (ForgetfulJsonFactory) JsonMapping.ARGUMENTS.tokenStreamFactory();
    ReusedParser parser = factory.createReusedParser(context, learnsNames);
    context.assignParser(parser);
    return parser;
  }

  private void begin(byte[] text, int start, int end) {
    nextSpare = null;
    textBytes = end - start;
    mayBeKept = textBytes <= LONGEST_TEXT_BYTES;
    _closed = false;
    _inputBuffer = text;
    _inputPtr = start;
    _inputEnd = end;
    _currInputProcessed = -start;
    _currInputRow = 1;
    _currInputRowStart = start;
    _tokenCount = 0;
    _lastClearedToken = null;
  }

  /**
   * For a parser of valid UTF-8 that has just come to an object or an array. If that is spelled
   * exactly as a copy of it would be, this checks it, moves to its end and returns its text.
   * Otherwise it returns null, and stays where it is.
   */
  public String takeCompactContainer() {
    int start = _inputPtr - 1;
    int end = endIfCompact(_inputBuffer, start, _inputEnd);
    if (end < 0) {
      return null;
    }
    byte[] text = _inputBuffer;
    skipChildren();
    return new String(text, start, end - start, UTF_8);
  }

  /** Negative if it has white space, an escape that has another spelling, or no end. */
  private static int endIfCompact(byte[] text, int start, int limit) {
    int depth = 0;
    for (int at = start; at < limit; at++) {
      byte each = text[at];
      if (each == '"') {
        at = endOfCompactString(text, at + 1, limit);
      } else if (each == '{' || each == '[') {
        depth++;
      } else if (each <= ' ' || depth == 0) {
        return -1;
      } else if ((each == '}' || each == ']') && --depth == 0) {
        return at + 1;
      }
    }
    return -1;
  }

  /** The place of the closing quote, or the limit if the string is not as a copy would have it. */
  private static int endOfCompactString(byte[] text, int start, int limit) {
    for (int at = start; at < limit; at++) {
      byte each = text[at];
      if (each == '"') {
        return at;
      } else if (each == '\\' && (++at == limit || "\"\\bfnrt".indexOf(text[at]) < 0)) {
        return limit;
      } else if ((each & 0xf0) == 0xf0) {
        // It is up to the generator how a pair of surrogates is written.
        return limit;
      }
    }
    return limit;
  }

  /** Jackson calls this at the end of the text. */
  @Override
  public void close() {
    mayBeKept &= _inputPtr == _inputEnd && _streamReadContext.inRoot() && !_tokenIncomplete;
    _inputPtr = Math.max(_inputPtr, _inputEnd);
    _currToken = null;
    _closed = true;
  }

  public void release() {
    if (_closed && mayBeKept && suitsFurtherNames()) {
      _inputBuffer = NO_TEXT;
      assignCurrentValue(null);
      nextSpare = owner.first;
      owner.first = this;
    } else {
      _closed = false;
      super.close();
    }
  }

  private boolean suitsFurtherNames() {
    if (!_symbols.isCanonicalizing()) {
      owner.mayLearn = ++textsUnlearnt == MOST_TEXTS_UNLEARNT;
      return !owner.mayLearn;
    }
    learntBytes += _symbols.size() == knownNames ? 0 : textBytes;
    knownNames = _symbols.size();
    return learntBytes <= MOST_LEARNT_BYTES;
  }

  /** A user's deserializer may work with the parser's own context, and leave something in it. */
  @Override
  public ObjectReadContext objectReadContext() {
    mayBeKept = false;
    return super.objectReadContext();
  }

  @Override
  public <T> T readValueAs(Class<T> type) {
    return objectReadContext().readValue(this, type);
  }

  @Override
  public <T> T readValueAs(TypeReference<T> type) {
    return objectReadContext().readValue(this, type);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T> T readValueAs(ResolvedType type) {
    return objectReadContext().readValue(this, type);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals")
  public <T extends TreeNode> T readValueAsTree() {
    return objectReadContext().readTree(this);
  }
}
