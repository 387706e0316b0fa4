package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.api.spi.ReusedParser;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.binding.ExactQuery;
import io.tenure.runtime.outgoing.MarkedSets;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Call;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.Methods;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/**
 * Tells a repeat of a call from another call under the same key. Spacing and the order of members
 * make no difference, since a client may well encode its retry afresh.
 *
 * <p>A call from an object has a second fingerprint, in which the order of a set's elements makes
 * no difference either. Its caller works that out, because JSON does not show what was a set.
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
    if (WebCalls.isMethod(call.getMethod())) {
      return WebCalls.fingerprintOf(call.getArguments());
    }
    long method = Hashes.of(call.getMethod());
    if (call.hasOrigin()) {
      // A client can work out the keys of an object's calls, and must not share their answers.
      method = Hashes.mix(method * 31 + Hashes.of(call.getOrigin().getObject()));
    }
    return of(method, call.getArguments(), false);
  }

  public static long unorderedOf(ObjectCall call) {
    return of(Hashes.of(call.method()), call.markedArguments(), true);
  }

  /** Whether the record was made for this very call. */
  public static boolean match(KeyRecord first, KeyedRequest request) {
    Call call = request.call;
    if (isUnorderedOf(call, first.getUnorderedFingerprint())) {
      return true;
    } else if (first.getJsonFingerprint() != 0) {
      return first.getJsonFingerprint() == (hasRawBody(call) ? asJson(request) : of(call));
    }
    return first.getFingerprint() == of(call)
        || (hasRawBody(call) && first.getFingerprint() == asJson(request));
  }

  /** Whether one argument was the request's body, and the others were in its query. */
  public static boolean hasRawBody(Call call) {
    return !call.getFromQuery() && call.getStringArgumentsCount() > 0;
  }

  /** The fingerprint that a call with a raw body would have had as JSON. */
  public static long asJson(KeyedRequest request) {
    Call call = request.call;
    boolean isExact = ExactQuery.namesEveryString(call.getStringArgumentsList());
    long sum = EMPTY_OBJECT;
    ReusedParser parser = Arguments.parserOf(call.getArguments());
    try {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        ParameterForm form =
            isExact ? ParameterForm.EITHER : request.type().formOf(call.getMethod(), name);
        boolean holdsJson =
            switch (form) {
              case TEXT, QUOTED -> false;
              case UNQUOTED -> true;
              case EITHER -> !call.getStringArgumentsList().contains(name);
            };
        long value =
            parser.nextToken() == JsonToken.VALUE_STRING && holdsJson
                ? ofJsonInString(parser)
                : ofValue(parser, false);
        sum += ofMember(name, value);
      }
    } catch (JacksonException _) {
      return of(call);
    } finally {
      parser.release();
    }
    return Hashes.mix(Hashes.of(call.getMethod()) + sum);
  }

  private static long ofJsonInString(JsonParser string) {
    try (JsonParser inner = JsonMapping.ARGUMENTS.createParser(string.getString())) {
      if (inner.nextToken() != null) {
        long value = ofValue(inner, false);
        if (inner.nextToken() == null) {
          return value;
        }
      }
    } catch (JacksonException _) {
      // A method takes what is no JSON for a string, if it takes it at all.
    }
    return ofValue(string, false);
  }

  private static long ofMember(String name, long value) {
    return Hashes.mix(Hashes.of(name) * 31 + value);
  }

  public static boolean isUnorderedOf(Call call, long fingerprint) {
    return fingerprint != 0 && fingerprint == call.getOrigin().getUnorderedFingerprint();
  }

  private static long of(long method, ByteString json, boolean hasMarks) {
    ReusedParser parser = Arguments.parserOf(json);
    try {
      long arguments = parser.nextToken() == null ? EMPTY_OBJECT : ofValue(parser, hasMarks);
      return parser.nextToken() == null ? Hashes.mix(method + arguments) : method;
    } catch (JacksonException malformed) {
      return method;
    } finally {
      parser.release();
    }
  }

  private static long ofValue(JsonParser parser, boolean hasMarks) {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.START_OBJECT) {
      long sum = EMPTY_OBJECT;
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        parser.nextToken();
        sum += ofMember(name, ofValue(parser, hasMarks));
      }
      return sum;
    }
    if (token == JsonToken.START_ARRAY) {
      long chain = 2;
      boolean isSet =
          parser.nextToken() == JsonToken.VALUE_STRING
              && hasMarks
              && parser.getString().equals(MarkedSets.MARK);
      for (; parser.currentToken() != JsonToken.END_ARRAY; parser.nextToken()) {
        long element = ofValue(parser, hasMarks);
        chain = isSet ? chain + Hashes.mix(element) : Hashes.mix(chain * 31 + element);
      }
      return chain;
    }
    char[] text = parser.getStringCharacters();
    return Hashes.of(text, parser.getStringOffset(), parser.getStringLength())
        + (token == JsonToken.VALUE_STRING ? 1 : 0);
  }
}
