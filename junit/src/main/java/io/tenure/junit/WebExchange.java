package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.payload.WebHeader;
import io.tenure.wire.Reply;

/** Takes a test's HTTP request to an object's handler, as an edge would. */
final class WebExchange {
  private WebExchange() {}

  static Reply send(LocalClient client, WebRequest request, boolean isAuthorized) {
    WebCall.Builder call =
        WebCall.newBuilder()
            .setMethod(request.method())
            .setPath(request.path())
            .setQuery(request.query())
            .setBody(ByteString.copyFrom(request.body()))
            .setIsAuthorized(isAuthorized);
    request.headers().stream()
        .filter(it -> !WebCalls.isWithheld(it.getKey()))
        .forEach(it -> call.addHeadersBuilder().setName(it.getKey()).setValue(it.getValue()));
    return client.request(call);
  }

  static WebResponse responseIn(ByteString result) {
    WebAnswer answer = WebCalls.answerIn(result).orElseThrow();
    WebResponse response =
        answer.getBody().isEmpty()
            ? WebResponse.empty(answer.getStatus())
            : WebResponse.bytes(answer.getStatus(), "", answer.getBody().toByteArray());
    for (WebHeader header : answer.getHeadersList()) {
      response = response.withHeader(header.getName(), header.getValue());
    }
    return response;
  }
}
