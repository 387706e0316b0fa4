package io.tenure.edge.http;

import io.tenure.edge.http.OwedFrame.Start;

/**
 * The id of a call on a socket, which its answer repeats.
 *
 * @param text the id as JSON, or null if the JSON is simply the digits of {@code number}
 */
record CallId(long number, String text) {
  /** For a frame that has no id. */
  static final CallId NONE = of("null");

  /** So many digits always fit in a number. */
  static final int MOST_DIGITS = 18;

  static CallId of(long number) {
    return new CallId(number, null);
  }

  static CallId of(String json) {
    return new CallId(0, json);
  }

  String json() {
    return text == null ? Long.toString(number) : text;
  }

  int length() {
    return text == null ? Ascii.lengthOf(number) : text.length();
  }

  /** What a frame begins with if it has this id in the place of the start's number. */
  Start within(Start start) {
    return text == null ? start : start.with(text);
  }
}
