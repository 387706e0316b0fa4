package io.tenure.runtime.script;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.payload.WebHeader;
import io.tenure.runtime.Violation;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Carries the request and the response of a script's HTTP handler. In the web's {@code Headers},
 * each character of a value stands for one byte.
 */
final class ScriptWeb {
  private ScriptWeb() {}

  static String requestIn(ByteString arguments) {
    WebCall call = WebCalls.requestIn(arguments);
    ObjectNode json = JsonMapping.VALUES.createObjectNode();
    json.put("method", call.getMethod()).put("path", call.getPath()).put("query", call.getQuery());
    json.put("body", Base64.getEncoder().encodeToString(call.getBody().toByteArray()));
    ArrayNode headers = json.putArray("headers");
    for (WebHeader header : call.getHeadersList()) {
      headers.addArray().add(header.getName()).add(header.getValueBytes().toString(ISO_8859_1));
    }
    return json.toString();
  }

  static ByteString resultIn(Frame response) {
    WebAnswer.Builder answer = WebAnswer.newBuilder().setStatus(response.count());
    List<String> headers = response.texts();
    for (int i = 0; i < headers.size(); i += 2) {
      ByteString bytes = ByteString.copyFrom(headers.get(i + 1), ISO_8859_1);
      String value = bytes.isValidUtf8() ? bytes.toStringUtf8() : headers.get(i + 1);
      answer.addHeadersBuilder().setName(headers.get(i)).setValue(value);
    }
    answer.setBody(response.decoded());
    if (response.hasMore()) {
      var _ =
          response.text().equals("effect")
              ? answer.setStreamedEffect(response.text())
              : answer.setEventsAfter(response.number());
    }
    Optional<String> mistake = WebCalls.mistakeIn(answer.build());
    if (mistake.isPresent()) {
      throw ScriptRun.withoutTrace(new Violation(mistake.get()));
    }
    return answer.build().toByteString();
  }
}
