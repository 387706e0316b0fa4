package io.tenure.net;

import java.util.function.BiConsumer;

/**
 * Takes what a dead host's witness sends in place of a {@link Preface}: one line, and then a fixed
 * number of bytes. Anybody can send that, so the reader has to check it, and quickly.
 *
 * @param reader takes the bytes and the rest of the line, on the links' thread
 */
public record WillReader(int bytes, BiConsumer<byte[], String> reader) {
  static final String START = "TENURE-WILL ";
}
