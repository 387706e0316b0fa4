package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tenure.api.spi.ForgetfulJsonFactory;
import io.tenure.api.spi.ReusedParser;
import io.tenure.edge.Code;
import java.util.Arrays;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.json.JsonFactory;

/** What a client sent up a socket. The arguments are cut out as they are, for the host to read. */
final class CallFrame {
  private static final int MAX_PRESENCE_BYTES = 1 << 10;
  private static final int MAX_BYTES_BESIDE_BODY = 64 << 10;
  private static final byte[] USUAL_START = "{\"t\":\"call\",\"id\":".getBytes(US_ASCII);

  /** A call keeps its id until it is answered, and no budget counts that. */
  private static final int MAX_ID_LENGTH = 256;

  /** It takes all that the host does, so that a call fares the same here as over HTTP. */
  static final ForgetfulJsonFactory JSON =
      new ForgetfulJsonFactory(
          JsonFactory.builder()
              .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNestingDepth(1_000)
                      .maxNumberLength(Integer.MAX_VALUE)
                      .build())
              .build());

  private static final ReusedParser.Pool PARSERS = new ReusedParser.Pool(JSON);

  /** Jackson makes no string of a name that it is told to expect. Any other order works too. */
  private static final SerializedString[] USUAL_NAMES =
      Stream.of("t", "id", "method", "args", "key")
          .map(SerializedString::new)
          .toArray(SerializedString[]::new);

  private static final char[] CALL = "call".toCharArray();

  /** It is kept even if the rest is unsound, so the error can name it. */
  CallId id = CallId.NONE;

  String method;
  ByteString arguments = ByteString.EMPTY;
  String key;

  /** Null unless the frame is binary: the argument that its bytes are. */
  String bytesArgument;

  String newToken;
  String traceparent;

  /** Null unless this is no call, but a presence frame. */
  ByteString presence;

  private ByteString data;
  private String kind;
  private String bodyName;
  private String mistake;

  /** The id of a call that begins in the usual way, with a whole number for it; otherwise null. */
  static CallId leadingId(ByteBuf text) {
    int at = text.readerIndex();
    int end = Math.min(text.writerIndex(), at + USUAL_START.length + CallId.MOST_DIGITS + 1);
    for (byte expected : USUAL_START) {
      if (at == end || text.getByte(at++) != expected) {
        return null;
      }
    }
    for (long id = 0; at < end; at++) {
      byte next = text.getByte(at);
      if (next < (id == 0 ? '1' : '0') || next > '9') {
        return id > 0 && next == ',' ? CallId.of(id) : null;
      }
      id = 10 * id + next - '0';
    }
    return null;
  }

  /** Nothing refers to the text afterwards. */
  void read(ByteBuf text) throws Refusal {
    if (text.hasArray()) {
      int start = text.arrayOffset() + text.readerIndex();
      read(text.array(), start, start + text.readableBytes());
    } else {
      read(ByteBufUtil.getBytes(text), 0, text.readableBytes());
    }
  }

  private void read(byte[] text, int start, int end) throws Refusal {
    if (!UnsafeByteOperations.unsafeWrap(text, start, end - start).isValidUtf8()) {
      throw Refusal.badRequest("a frame is UTF-8");
    }
    ReusedParser parser = PARSERS.of(text, start, end);
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw Refusal.badRequest("a frame is one JSON object");
      }
      int count = 0;
      for (String name = nextName(parser, 0); name != null; name = nextName(parser, ++count)) {
        parser.nextToken();
        readMember(name, parser, text, start);
        parser.skipChildren();
      }
      if (parser.nextToken() != null) {
        throw Refusal.badRequest("a frame is one JSON object");
      }
    } catch (JacksonException malformed) {
      throw Refusal.badRequest("malformed JSON: " + malformed.getOriginalMessage());
    } finally {
      parser.release();
    }
    check();
  }

  /** Null at the end of the object. */
  private static String nextName(JsonParser parser, int count) {
    if (count >= USUAL_NAMES.length) {
      return parser.nextName();
    }
    parser.nextName(USUAL_NAMES[count]);
    return parser.currentToken() == JsonToken.PROPERTY_NAME ? parser.currentName() : null;
  }

  /** A binary frame is a call on one line, followed by the bytes of the argument that it names. */
  void readBinary(byte[] frame) throws Refusal {
    int end = 0;
    while (end < frame.length && frame[end] != '\n') {
      end++;
    }
    if (end < frame.length) {
      read(frame, 0, end);
    }
    if (!"call".equals(kind) || bodyName == null) {
      throw Refusal.badRequest(
          "a binary frame is a line like {\"t\":\"call\",\"id\":1,\"method\":…,\"body\":\"data\"}, and then the bytes of that argument");
    }
    ByteString body = UnsafeByteOperations.unsafeWrap(frame).substring(end + 1);
    if (arguments.size() + bodyName.length() + body.size()
            > Inputs.MAX_BODY_BYTES + MAX_BYTES_BESIDE_BODY
        || body.size() > Inputs.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "a call's arguments are at most 1 MiB");
    }
    // A waiting call keeps the name, and no link can carry half a surrogate pair.
    if (bodyName.length() > MAX_ID_LENGTH || !UTF_8.newEncoder().canEncode(bodyName)) {
      throw Refusal.badRequest("'body' must be the name of an argument");
    }
    arguments = RawBytes.plus(arguments, bodyName, body);
    bytesArgument = bodyName;
  }

  private void readMember(String name, JsonParser parser, byte[] text, int textStart) {
    JsonToken token = parser.currentToken();
    switch (name) {
      case "t" -> kind = isCall(parser) ? "call" : string(name, parser);
      case "method" -> method = string(name, parser);
      case "key" -> key = string(name, parser);
      case "body" -> bodyName = token == JsonToken.VALUE_STRING ? parser.getString() : null;
      case "token" -> newToken = token == JsonToken.VALUE_STRING ? parser.getString() : null;
      case "traceparent" ->
          traceparent = token == JsonToken.VALUE_STRING ? parser.getString() : null;
      case "id" -> id = id(parser);
      case "data" -> {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren().finishToken();
        int end = (int) parser.currentLocation().getByteOffset();
        data = UnsafeByteOperations.unsafeWrap(text, textStart + start, end - start);
      }
      case "args" -> {
        int start = (int) parser.currentTokenLocation().getByteOffset();
        if (token == JsonToken.START_OBJECT) {
          int end = (int) parser.skipChildren().currentTokenLocation().getByteOffset() + 1;
          arguments = ByteString.copyFrom(text, textStart + start, end - start);
        } else if (token == JsonToken.VALUE_NULL) {
          arguments = ByteString.EMPTY;
        } else {
          mistake = "'args' must be an object";
        }
      }
      default -> {}
    }
  }

  private static boolean isCall(JsonParser parser) {
    if (parser.currentToken() != JsonToken.VALUE_STRING) {
      return false;
    }
    char[] text = parser.getStringCharacters();
    int start = parser.getStringOffset();
    return Arrays.equals(text, start, start + parser.getStringLength(), CALL, 0, CALL.length);
  }

  private static CallId id(JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING) {
      // Writing bytes rather than characters escapes lone surrogates, which UTF-8 cannot carry.
      return CallId.of(new String(Responses.JSON.writeValueAsBytes(parser.getString()), UTF_8));
    } else if (token == JsonToken.VALUE_NUMBER_INT
        && parser.getStringLength() <= CallId.MOST_DIGITS
        && parser.getLongValue() > 0) {
      return CallId.of(parser.getLongValue());
    }
    return token.isNumeric() ? CallId.of(parser.getString()) : CallId.NONE;
  }

  private String string(String name, JsonParser parser) {
    if (parser.currentToken() == JsonToken.VALUE_STRING) {
      return parser.getString();
    }
    if (parser.currentToken() != JsonToken.VALUE_NULL) {
      mistake = "'" + name + "' must be a string";
    }
    return null;
  }

  /** Browsers cannot send the protocol's own pings, so they send this frame instead. */
  boolean isPing() {
    return "ping".equals(kind);
  }

  /** Whether it brings a {@link #newToken} for the socket. */
  boolean isAuth() {
    return "auth".equals(kind);
  }

  /** Whether a viewer asks to be sent only what has changed in each view. */
  boolean asksForChanges() {
    return "changes".equals(kind);
  }

  private void check() throws Refusal {
    if (id.length() > MAX_ID_LENGTH) {
      throw Refusal.badRequest("an id is at most " + MAX_ID_LENGTH + " characters of JSON");
    }
    if (mistake != null) {
      throw Refusal.badRequest(mistake);
    }
    if (isPing() || isAuth() || asksForChanges()) {
      return;
    }
    if ("presence".equals(kind)) {
      checkPresence();
      return;
    }
    if (!"call".equals(kind) || id.equals(CallId.NONE) || method == null) {
      throw Refusal.badRequest(
          "a frame looks like {\"t\":\"call\",\"id\":1,\"method\":…,\"args\":{…}}");
    }
    if (arguments.size() > Inputs.MAX_BODY_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "a call's arguments are at most 1 MiB");
    }
    method = Inputs.method(method);
    key = Inputs.key(key);
  }

  private void checkPresence() throws Refusal {
    if (data == null) {
      throw Refusal.badRequest("a presence frame looks like {\"t\":\"presence\",\"data\":…}");
    }
    if (data.size() > MAX_PRESENCE_BYTES) {
      throw new Refusal(Code.TOO_LARGE, "presence data is at most 1 KiB");
    }
    // A copy, since it is kept, and the frame is not.
    presence = ByteString.copyFrom(data.asReadOnlyByteBuffer());
  }
}
