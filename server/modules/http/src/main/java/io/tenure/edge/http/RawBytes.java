package io.tenure.edge.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.AsciiString;
import io.tenure.edge.Answerable;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.payload.BytesJson;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Lets a client send one argument, and get a result, as plain bytes. An edge translates them from
 * and to base64, so that a call is the same to hosts and under its key whichever way it has come.
 */
final class RawBytes {
  /** Names the argument that a request's body is. The others are then in its query. */
  static final AsciiString BODY = AsciiString.cached("tenure-body");

  private static final String TYPE = "application/octet-stream";
  private static final byte[] FIRST_LINES =
      EncodedResponse.bytesOf(
          EncodedResponse.firstLines(200, TYPE) + "x-content-type-options: nosniff\r\n");

  private RawBytes() {}

  /** The strings of the query, and the body under its name. */
  static ByteString arguments(String query, String nulls, String bodyName, ByteString body)
      throws Refusal {
    if (Inputs.parameters(query).containsKey(bodyName)) {
      throw Refusal.badRequest("'" + bodyName + "' is given twice");
    }
    return plus(Inputs.argumentsIn(query, nulls), bodyName, body);
  }

  /** Adds a member to arguments that are empty, or a sound JSON object without space around it. */
  static ByteString plus(ByteString arguments, String name, ByteString bytes) {
    ByteString added =
        UnsafeByteOperations.unsafeWrap(
            Responses.JSON.writeValueAsBytes(Map.of(name, bytes.toByteArray())));
    boolean hasMembers =
        IntStream.range(0, arguments.size()).anyMatch(i -> arguments.byteAt(i) == '"');
    return hasMembers
        ? arguments
            .substring(0, arguments.size() - 1)
            .concat(ByteString.copyFromUtf8(","))
            .concat(added.substring(1))
        : added;
  }

  /** What takes the result of this request. */
  static Answerable expectAnswer(HttpHeaders headers, HttpConnection client) {
    return headers.get(HttpHeaderNames.ACCEPT, "").contains(TYPE)
        ? client.expectAnswer(result -> answer(result, client))
        : client.expectAnswer();
  }

  private static void answer(Result result, HttpConnection client) {
    ByteString bytes = result.code() == Code.OK ? BytesJson.bytesIn(result.value()) : null;
    if (bytes == null) {
      client.answer(result);
    } else {
      client.answer(result, EncodedResponse.of(FIRST_LINES, result, bytes));
    }
  }
}
