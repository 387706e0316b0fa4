package io.tenure.edge.yjs;

import com.google.protobuf.ByteString;
import io.tenure.edge.http.Responses;
import io.tenure.yjs.Yjs;
import java.util.Optional;
import tools.jackson.core.JacksonException;

/**
 * Reads what a host sends for a Yjs document. Each method returns nothing if that is malformed,
 * which only a forged message or event can be.
 */
final class YjsPayloads {
  private YjsPayloads() {}

  static Optional<Yjs.Page> page(ByteString json) {
    return read(json, Yjs.Page.class)
        .filter(page -> page.update() != null && (page.next() != null || page.state() != null));
  }

  static Optional<byte[]> update(ByteString json) {
    return read(json, byte[].class);
  }

  static Optional<Long> life(ByteString json) {
    return read(json, Long.class);
  }

  private static <T> Optional<T> read(ByteString json, Class<T> type) {
    try {
      return Optional.ofNullable(Responses.JSON.readValue(json.toByteArray(), type));
    } catch (JacksonException _) {
      return Optional.empty();
    }
  }
}
