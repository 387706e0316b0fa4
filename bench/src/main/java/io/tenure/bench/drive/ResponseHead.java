package io.tenure.bench.drive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tenure.bench.check.Ledgers;

/** What the generator needs of an HTTP/1.1 response's status line and headers. */
final class ResponseHead {
  static final int NO_LENGTH = -1;

  private static final String VERSION = "http/1.1 ";
  private static final int STATUS_DIGITS = 3;

  int status;
  int bodyAt;
  int bodyLength = NO_LENGTH;
  long epoch = Ledgers.NO_EPOCH;
  long retryAfterSeconds;
  String owner = "";
  String socketAccept = "";
  boolean isLast;

  private ResponseHead() {}

  /**
   * Returns null if the head is not whole yet.
   *
   * @throws IllegalArgumentException if it is malformed
   */
  static ResponseHead parse(byte[] bytes, int length) {
    var head = new ResponseHead();
    for (int line = 0, at = 0; at + 1 < length; at++) {
      if (bytes[at] != '\r' || bytes[at + 1] != '\n') {
        continue;
      } else if (line == 0) {
        head.readStatus(bytes, at);
      } else if (line == at) {
        head.bodyAt = at + 2;
        return head;
      } else {
        head.readHeader(bytes, line, at);
      }
      line = at + 2;
    }
    return null;
  }

  private void readStatus(byte[] bytes, int end) {
    if (end < VERSION.length() + STATUS_DIGITS || !begins(bytes, 0, end, VERSION)) {
      throw new IllegalArgumentException("not a response: " + text(bytes, 0, end));
    }
    status = (int) number(bytes, VERSION.length(), VERSION.length() + STATUS_DIGITS);
  }

  private void readHeader(byte[] bytes, int from, int to) {
    if (begins(bytes, from, to, "content-length:")) {
      bodyLength = Math.toIntExact(number(bytes, valueAt(bytes, from), to));
    } else if (begins(bytes, from, to, "tenure-epoch:")) {
      epoch = number(bytes, valueAt(bytes, from), to);
    } else if (begins(bytes, from, to, "tenure-owner:")) {
      owner = text(bytes, valueAt(bytes, from), to);
    } else if (begins(bytes, from, to, "retry-after:")) {
      retryAfterSeconds = number(bytes, valueAt(bytes, from), to);
    } else if (begins(bytes, from, to, "connection:")) {
      isLast = begins(bytes, valueAt(bytes, from), to, "close");
    } else if (begins(bytes, from, to, "sec-websocket-accept:")) {
      socketAccept = text(bytes, valueAt(bytes, from), to);
    }
  }

  private static boolean begins(byte[] bytes, int from, int to, String lowerCase) {
    for (int i = 0; i < lowerCase.length(); i++) {
      if (from + i == to || (bytes[from + i] | ' ') != lowerCase.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  private static int valueAt(byte[] bytes, int line) {
    int at = line;
    while (bytes[at] != ':') {
      at++;
    }
    do {
      at++;
    } while (bytes[at] == ' ');
    return at;
  }

  private static long number(byte[] bytes, int from, int to) {
    long number = 0;
    for (int at = from; at < to; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        throw new NumberFormatException("not a number: " + text(bytes, from, to));
      }
      number = number * 10 + bytes[at] - '0';
    }
    return number;
  }

  private static String text(byte[] bytes, int from, int to) {
    return new String(bytes, from, to - from, ISO_8859_1);
  }
}
