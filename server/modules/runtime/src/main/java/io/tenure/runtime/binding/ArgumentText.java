package io.tenure.runtime.binding;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.regex.Pattern;

/** Deals with a call's body as editors and common tools really save or send it. */
public final class ArgumentText {
  private static final ByteString BYTE_ORDER_MARK = ByteString.copyFromUtf8("\ufeff");
  private static final int EXAMINED_BYTES = 200;

  private record Mistake(Pattern start, String cause) {
    Mistake(String start, String cause) {
      this(Pattern.compile(start, Pattern.DOTALL | Pattern.CASE_INSENSITIVE), cause);
    }
  }

  /** The patterns see one character for each byte. */
  private static final List<Mistake> MISTAKES =
      List.of(
          new Mistake(
              "\\xff\\xfe|\\xfe\\xff|\\x00\\x00|[{\\s]\\x00|\\x00[{\\s]",
              "the arguments are UTF-16 or UTF-32, as Windows PowerShell saves files; send UTF-8"),
          new Mistake(
              "\\x1f\\x8b|x[\\x01\\x9c\\xda]|\\(\\xb5/\\xfd",
              "the arguments are compressed (gzip, deflate or zstd); send them uncompressed"),
          new Mistake(
              "--.*content-disposition",
              "the arguments must be a JSON object, and not a multipart form"),
          new Mistake(
              "[\\w%.+\\[\\]-]+=|%7B",
              "the arguments must be a JSON object, and not a URL-encoded form"),
          new Mistake(
              "\\s*['\"]\\{", "the arguments must be a JSON object, without quotes around it"));

  private ArgumentText() {}

  /**
   * Windows editors put a byte order mark in front of UTF-8, and RFC 8259 lets a reader skip it.
   */
  public static ByteString withoutByteOrderMark(ByteString body) {
    boolean hasMark = !body.isEmpty() && body.byteAt(0) != '{' && body.startsWith(BYTE_ORDER_MARK);
    return hasMark ? body.substring(BYTE_ORDER_MARK.size()) : body;
  }

  /** The refusal of a body that is no JSON object. It names what the body is instead, if it can. */
  public static ArgumentMismatch refusalOf(ByteString body, String otherwise) {
    String start = body.substring(0, Math.min(body.size(), EXAMINED_BYTES)).toString(ISO_8859_1);
    return new ArgumentMismatch(
        MISTAKES.stream()
            .filter(mistake -> mistake.start.matcher(start).lookingAt())
            .map(Mistake::cause)
            .findFirst()
            .orElse(otherwise));
  }
}
