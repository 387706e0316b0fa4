package io.tenure.host.idempotency;

import io.tenure.runtime.Arguments;
import io.tenure.wire.Call;
import io.tenure.wire.Hashes;
import io.tenure.wire.Methods;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Tells a repeat of a call from another call under the same key. Spacing and the order of members
 * make no difference, since a client may well encode its retry afresh.
 */
public final class Fingerprints {
  private static final long EMPTY_OBJECT = 1;

  private static final long DELETE = of(Call.newBuilder().setMethod(Methods.DELETE).build());
  private static final long END_QUARANTINE =
      of(Call.newBuilder().setMethod(Methods.END_QUARANTINE).build());

  private Fingerprints() {}

  /** Whether it is that of an operator's request, which has no arguments. */
  static boolean isOperators(long fingerprint) {
    return fingerprint == DELETE || fingerprint == END_QUARANTINE;
  }

  public static long of(Call call) {
    long method = Hashes.of(call.getMethod());
    if (call.hasOrigin()) {
      // A client can work out the keys of an object's calls, and must not share their answers.
      method = Hashes.mix(method * 31 + Hashes.of(call.getOrigin().getObject()));
    }
    try (JsonParser parser = new Arguments(call.getArguments(), call.getFromQuery()).parser()) {
      long arguments = parser.nextToken() == null ? EMPTY_OBJECT : ofValue(parser);
      return parser.nextToken() == null ? Hashes.mix(method + arguments) : method;
    } catch (JacksonException malformed) {
      return method;
    }
  }

  private static long ofValue(JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      long sum = EMPTY_OBJECT;
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        sum += Hashes.mix(Hashes.of(name) * 31 + ofValue(parser));
      }
      return sum;
    }
    if (token == JsonToken.START_ARRAY) {
      long chain = 2;
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        chain = Hashes.mix(chain * 31 + ofValue(parser));
      }
      return chain;
    }
    return Hashes.of(parser.getString()) + (token == JsonToken.VALUE_STRING ? 1 : 0);
  }
}
