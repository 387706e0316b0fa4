package io.tenure.host.idempotency;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.ReusedParser;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ParameterForm;
import io.tenure.runtime.binding.ArgumentText;
import io.tenure.runtime.binding.ExactQuery;
import io.tenure.runtime.outgoing.ObjectCall;
import io.tenure.wire.Call;
import io.tenure.wire.Hashes;
import io.tenure.wire.KeyRecord;
import io.tenure.wire.LargeMessages;
import io.tenure.wire.Methods;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonToken;

/**
 * Tells a repeat of a call from another call under the same key. Spacing and the order of members
 * make no difference, since a client may well encode its retry afresh.
 *
 * <p>A call from an object has a second fingerprint, in which the order of a set's elements makes
 * no difference either. Its caller works that out, because JSON does not show what was a set.
 */
public final class Fingerprints {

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
    long sum = JsonHash.EMPTY_OBJECT;
    ByteString json =
        LargeMessages.inOnePiece(ArgumentText.withoutByteOrderMark(call.getArguments()));
    ReusedParser parser = Arguments.parserOf(json);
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
        boolean isString = parser.nextToken() == JsonToken.VALUE_STRING;
        int start = (int) parser.currentTokenLocation().getByteOffset();
        long asSent = new JsonHash(json.substring(start), /* hasMarks= */ false).value();
        long value = isString && holdsJson ? ofJsonIn(parser.getString(), asSent) : asSent;
        sum += JsonHash.ofMember(Hashes.of(name), value);
        parser.skipChildren();
      }
    } catch (JacksonException | JsonHash.Malformed _) {
      return of(call);
    } finally {
      parser.release();
    }
    return Hashes.mix(Hashes.of(call.getMethod()) + sum);
  }

  private static long ofJsonIn(String text, long asString) {
    try {
      return new JsonHash(ByteString.copyFromUtf8(text), /* hasMarks= */ false).whole();
    } catch (JsonHash.Malformed _) {
      // A method takes what is no JSON for a string, if it takes it at all.
      return asString;
    }
  }

  public static boolean isUnorderedOf(Call call, long fingerprint) {
    return fingerprint != 0 && fingerprint == call.getOrigin().getUnorderedFingerprint();
  }

  private static long of(long method, ByteString json, boolean hasMarks) {
    var arguments = new JsonHash(ArgumentText.withoutByteOrderMark(json), hasMarks);
    try {
      return Hashes.mix(method + (arguments.isAtEnd() ? JsonHash.EMPTY_OBJECT : arguments.whole()));
    } catch (JsonHash.Malformed _) {
      return method;
    }
  }
}
