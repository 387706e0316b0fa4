package io.tenure.edge.yjs;

import io.tenure.edge.http.Inputs;
import io.tenure.edge.http.Refusal;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The room and the query in a y-websocket client's URL.
 *
 * <p>That client puts the room's name into its URL as it is, and the URL parser then escapes only
 * some characters, such as spaces. So a slash, a percent sign or a question mark may be part of the
 * name.
 *
 * @param room the name, with every percent sign that belongs to it escaped
 */
record YjsTarget(String room, String query) {
  /** As the client writes its parameters, which have no question mark. */
  private static final Pattern PARAMETERS = Pattern.compile("[\\w.~%!*'()-]+=[^?]*");

  /** One character of UTF-8 in escapes, or else a lone percent sign. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "(?i)%(?:[0-7][0-9a-f]|[cd][0-9a-f]#|e[0-9a-f]##|f[0-7]###)?"
              .replace("#", "%[89ab][0-9a-f]"));

  /** Takes all of the request's target that follows "/yjs/". */
  static YjsTarget of(String target) {
    int mark = target.lastIndexOf('?');
    boolean hasQuery = mark >= 0 && PARAMETERS.matcher(target.substring(mark + 1)).matches();
    String room = hasQuery ? target.substring(0, mark) : target;
    if (room.endsWith("?") && room.indexOf('?') == room.length() - 1) {
      // Some WebSocket libraries drop such an empty query, and all must reach the same room.
      room = room.substring(0, room.length() - 1);
    }
    return new YjsTarget(
        ESCAPE.matcher(room).replaceAll(YjsTarget::escapedUnlessUtf8),
        hasQuery ? target.substring(mark + 1) : "");
  }

  private static String escapedUnlessUtf8(MatchResult escape) {
    try {
      var _ = Inputs.decode(escape.group());
      return escape.group();
    } catch (Refusal _) {
      return escape.group().replace("%", "%25");
    }
  }
}
