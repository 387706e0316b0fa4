package io.tenure.edge.http;

import static io.tenure.edge.http.RawClient.bytes;

import java.util.ArrayList;
import java.util.List;

/** The frames of HTTP/2, as the texts that a {@link RawClient} sends and hears. */
final class Http2Frames {
  static final int DATA = 0;
  static final int HEADERS = 1;
  static final int RESET = 3;
  static final int SETTINGS = 4;
  static final int PING = 6;
  static final int GOAWAY = 7;
  static final int WINDOW_UPDATE = 8;
  static final int CONTINUATION = 9;
  static final int UNKNOWN = 99;
  static final int END_STREAM = 1;
  static final int END_HEADERS = 4;
  static final String PREFACE = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
  static final String INTERNAL_ERROR = bytes(0, 0, 0, 2);
  static final String REFUSED = bytes(0, 0, 0, 7);
  static final String CANCEL = bytes(0, 0, 0, 8);
  static final String NO_WINDOW = bytes(0, 4, 0, 0, 0, 0);

  record Frame(int type, int stream, String payload) {}

  private Http2Frames() {}

  static List<Frame> heardBy(RawClient client, int type) {
    List<Frame> frames = new ArrayList<>();
    String all = client.hear();
    for (int at = 0, length; at < all.length(); at += 9 + length) {
      length = all.charAt(at + 1) << 8 | all.charAt(at + 2);
      if (all.charAt(at + 3) == type) {
        int stream = all.charAt(at + 7) << 8 | all.charAt(at + 8);
        frames.add(new Frame(type, stream, all.substring(at + 9, at + 9 + length)));
      }
    }
    return frames;
  }

  static String add(int stream) {
    return frame(HEADERS, END_HEADERS, stream, head("POST", "/v1/objects/counter/c/add"))
        + frame(DATA, END_STREAM, stream, "{\"by\":1}");
  }

  /** In HPACK, with no compression but for the names. The scheme is http, and the host x. */
  static String head(String method, String path) {
    return bytes(2, method.length())
        + method
        + bytes(0x86, 4, path.length())
        + path
        + bytes(1, 1)
        + "x";
  }

  static String frame(int type, int flags, int stream, String payload) {
    int length = payload.length();
    return bytes(0, length >> 8, length, type, flags, 0, 0, stream >> 8, stream) + payload;
  }
}
