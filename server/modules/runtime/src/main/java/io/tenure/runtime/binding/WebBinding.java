package io.tenure.runtime.binding;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.payload.WebHeader;
import io.tenure.runtime.Violation;
import io.tenure.runtime.scheduling.TurnThread;
import java.util.Optional;

/** Translates between what an HTTP handler takes and returns, and what travels between nodes. */
final class WebBinding {
  private WebBinding() {}

  static WebRequest requestIn(ByteString arguments) {
    WebCall call = WebCalls.requestIn(arguments);
    WebRequest request = WebRequest.of(call.getMethod(), call.getPath() + "?" + call.getQuery());
    for (WebHeader header : call.getHeadersList()) {
      request = request.withHeader(header.getName(), header.getValue());
    }
    return request.withBody(call.getBody().toByteArray());
  }

  static ByteString resultOf(WebResponse response) {
    if (response == null) {
      throw new Violation("it returned null instead of a response");
    }
    TurnThread.beginExcuse();
    try {
      return encode(response);
    } finally {
      TurnThread.endExcuse();
    }
  }

  private static ByteString encode(WebResponse response) {
    WebAnswer.Builder answer =
        WebAnswer.newBuilder()
            .setStatus(response.status())
            .setBody(UnsafeByteOperations.unsafeWrap(response.body()));
    response.streamedEffect().ifPresent(answer::setStreamedEffect);
    response.eventsAfter().ifPresent(answer::setEventsAfter);
    TurnThread.noteOutput(answer.getBody().size());
    response
        .headers()
        .forEach(it -> answer.addHeadersBuilder().setName(it.getKey()).setValue(it.getValue()));
    Optional<String> mistake = WebCalls.mistakeIn(answer.build());
    if (mistake.isPresent()) {
      throw new Violation(mistake.get());
    }
    return answer.build().toByteString();
  }
}
