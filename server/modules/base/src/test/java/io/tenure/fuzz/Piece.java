package io.tenure.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bytes that arrive in one read. An input is sent as it is, but for these marks:
 *
 * <ul>
 *   <li>{@code <cut>} ends a piece; the next arrives before the cluster has answered
 *   <li>{@code <wait>} ends a piece, and lets the cluster answer
 *   <li>{@code <1k>} and {@code <1m>} repeat the byte before, so a short input can reach a limit
 * </ul>
 */
@SuppressWarnings("ArrayRecordComponent") // never compared
public record Piece(byte[] bytes, boolean thenWait) {
  private static final Pattern END = Pattern.compile("<cut>|<wait>");
  private static final Pattern REPEAT = Pattern.compile("(?s)(.)<1([km])>");
  private static final int MOST_REPEATED_BYTES = 6 << 20;

  public static List<Piece> of(byte[] input) {
    String text = new String(expanded(input), ISO_8859_1);
    List<Piece> pieces = new ArrayList<>();
    int start = 0;
    for (Matcher end = END.matcher(text); end.find(); start = end.end()) {
      byte[] bytes = text.substring(start, end.start()).getBytes(ISO_8859_1);
      pieces.add(new Piece(bytes, end.group().equals("<wait>")));
    }
    pieces.add(new Piece(text.substring(start).getBytes(ISO_8859_1), true));
    return pieces;
  }

  /** With only the marks that repeat a byte carried out. */
  public static byte[] expanded(byte[] input) {
    var text = new StringBuilder();
    Matcher mark = REPEAT.matcher(new String(input, ISO_8859_1));
    while (text.length() < MOST_REPEATED_BYTES && mark.find()) {
      mark.appendReplacement(text, "");
      text.repeat(mark.group(1), mark.group(2).equals("k") ? 1 << 10 : 1 << 20);
    }
    return mark.appendTail(text).toString().getBytes(ISO_8859_1);
  }
}
