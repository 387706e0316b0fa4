package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpVersion;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.security.tokens.AccessToken;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.CallerKeys;
import io.tenure.wire.KeySpellings;
import java.util.Locale;
import java.util.Map;

/**
 * Serves {@code /v1/http/{type}/{name}/...} by calling the object's own HTTP handler.
 *
 * <p>Only the object's host knows which paths are public. So a request that this edge would refuse,
 * for its token or for the page that it comes from, is passed on as a stranger's. If its path turns
 * out not to be public, the client gets the edge's refusal.
 */
record WebRoute(Lane edge, AccessControl access, OriginPolicy origins, HttpConnection client) {
  static final String PREFIX = "/v1/http/";

  void serve(FullHttpRequest request) throws Refusal {
    if (OriginPolicy.isPreflight(request)) {
      origins.check(request, access.asksForTokens());
      client.respond(OriginPolicy.answerToPreflight(request));
      return;
    }
    origins.checkHost(request.headers(), access.asksForTokens());
    if (!edge.canServe()) {
      // It would take every region for unknown.
      throw new Refusal(Code.UNAVAILABLE, "this edge does not know its cluster yet");
    }
    String[] target = request.uri().split("\\?", 2);
    SentPath.check(request, target[0]);
    call(request, target[0], target.length > 1 ? target[1] : "");
  }

  private void call(FullHttpRequest request, String path, String query) throws Refusal {
    String[] segments = path.substring(PREFIX.length()).split("/", 3);
    if (segments.length < 2) {
      throw Refusal.badRequest(
          "the path is /v1/http/{type}/{name}/...; write a slash in a name as %2F");
    }
    String object = Routes.clientsObject(segments[0], segments[1]);
    boolean isRead = request.method().equals(GET) || request.method().equals(HEAD);
    Channel channel = client.context().channel();
    HttpHeaders headers = request.headers();
    String key = isRead ? "" : Inputs.key(headers.get(Routes.KEY));
    String home = Inputs.home(headers.get(Routes.HOME, ""));
    String rest = segments.length == 2 ? "" : segments[2];
    String ownPath = ownPath(rest);
    CallerInfo caller;
    AccessToken token = null;
    Refusal unlessPublic = null;
    try {
      // The token comes first, since a handler must not see a good one, whichever page sent it.
      caller = access.identify(request, object, channel, /* writes= */ !isRead);
      origins.check(request, access.asksForTokens());
      token = access.tokenOf(request, channel);
    } catch (Refusal refusal) {
      if (refusal.result().code() == Code.UNAVAILABLE && access.hasOwnCredential(request)) {
        throw refusal;
      }
      unlessPublic = refusal;
      caller = CallerInfo.getDefaultInstance();
      // The refusal of an unknown region would show that the name is not in use.
      home = edge.hasRegion(home) ? home : "";
      if (!key.isEmpty()) {
        key = KeySpellings.usual(key);
        String decodedPath = "/" + Inputs.decode(rest);
        caller = CallerKeys.withoutScope(access.keyOwnerOf(request, channel), decodedPath);
        caller = AccessControl.withTokenOf(request, caller, decodedPath);
      }
    }
    access.takeFromRate(caller, channel);

    WebCall.Builder call =
        WebCall.newBuilder()
            .setMethod(isRead ? "GET" : request.method().name())
            .setPath(ownPath)
            .setQuery(asUtf8(query, "the query"))
            .setBody(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(request.content())))
            .setIsAuthorized(unlessPublic == null);
    addHeaders(request, call);
    var invocation =
        new Invocation(
            object,
            isRead ? WebCalls.READ : WebCalls.WRITE,
            call.build().toByteString(),
            isRead,
            key,
            home,
            Inputs.isQuorumRead(headers.get(Routes.READ)),
            caller,
            Routes.spanFor(headers, edge.tracing()));
    Refusal refusal = unlessPublic;
    var responses =
        new WebResponses(
            edge,
            client,
            object,
            request.protocolVersion().equals(HttpVersion.HTTP_1_0),
            headers.contains("Sec-Fetch-Mode"),
            headers.get("Last-Event-ID", ""),
            token,
            caller);
    edge.call(
        client.share,
        invocation,
        client.expectAnswer(result -> answer(result, refusal, responses)),
        0);
  }

  private static String ownPath(String rest) throws Refusal {
    Inputs.checkHandlersPath(rest);
    return "/" + asUtf8(rest, "the path");
  }

  private void addHeaders(FullHttpRequest request, WebCall.Builder call) throws Refusal {
    boolean hasOurToken = access.hasOwnCredential(request);
    for (Map.Entry<String, String> header : request.headers()) {
      String name = header.getKey().toLowerCase(Locale.ROOT);
      if (!WebCalls.isWithheld(name) && !(hasOurToken && name.equals("authorization"))) {
        call.addHeadersBuilder()
            .setName(name)
            .setValue(asUtf8(header.getValue(), "the header " + name));
      }
    }
  }

  /** Netty gives each byte of a head as one character. */
  private static String asUtf8(String bytes, String what) throws Refusal {
    ByteString text = ByteString.copyFrom(bytes, ISO_8859_1);
    if (!text.isValidUtf8()) {
      throw Refusal.badRequest(what + " is not UTF-8");
    }
    return text.toStringUtf8();
  }

  private void answer(Result result, Refusal unlessPublic, WebResponses responses) {
    if (result.code() == Code.FORBIDDEN && unlessPublic != null) {
      Result refused = unlessPublic.result();
      client.answer(new Result(refused.code(), refused.value(), "", 0, result.mayHaveApplied()));
    } else if (result.code() != Code.OK) {
      client.answer(result);
    } else {
      responses.send(result, access);
    }
  }
}
