package io.tenure.client;

import java.net.http.HttpRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * A call with an argument of so many bytes that their base64 would not fit into a request. They are
 * sent as the body, and the other arguments in the query.
 */
record RawBody(String name, HttpRequest.BodyPublisher bytes, Query others) {
  private static final int MOST_BYTES_IN_JSON = 760 << 10;

  static Optional<RawBody> of(Object arguments) {
    if (arguments instanceof Map<?, ?> all) {
      for (Map.Entry<?, ?> it : all.entrySet()) {
        if (it.getValue() instanceof byte[] bytes && bytes.length > MOST_BYTES_IN_JSON) {
          Map<?, ?> others = new LinkedHashMap<>(all);
          others.remove(it.getKey());
          var body = HttpRequest.BodyPublishers.ofByteArray(bytes.clone());
          String name = it.getKey().toString();
          return Optional.of(new RawBody(name, body, Query.besideBody(name, others)));
        }
      }
    }
    return Optional.empty();
  }

  String send(Caller caller, String path, CallOptions options) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder()
            .POST(bytes)
            .header("Content-Type", "application/octet-stream")
            .header("Tenure-Body", Encoding.inUrl(name));
    others.addHeadersTo(request);
    return caller.write(path + others.text(), request, options).text();
  }
}
