package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import io.opentelemetry.api.trace.Span;
import io.tenure.admin.ClusterControls;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.edge.metering.Holdings;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.CallBody;
import io.tenure.wire.CallerInfo;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Says what each path means, for the connections of one event loop. */
final class Routes {
  private static final String OBJECTS = "/v1/objects/";
  private static final String NAMES = "/v1/names";
  private static final String GENERATION = "/v1/generation";
  private static final String ADMIN_OBJECTS = "/v1/admin/objects/";
  static final AsciiString KEY = AsciiString.cached("idempotency-key");
  static final AsciiString HOME = AsciiString.cached("tenure-home");
  static final AsciiString READ = AsciiString.cached("tenure-read");
  private static final AsciiString STRINGS = AsciiString.cached("tenure-strings");
  private static final AsciiString NULLS = AsciiString.cached("tenure-nulls");
  private static final AsciiString TRACEPARENT = AsciiString.cached("traceparent");
  private static final AsciiString TRACESTATE = AsciiString.cached("tracestate");

  /** A read of the type that every host has built in for this purpose. */
  private static final Invocation DESCRIBE_APPLICATION =
      new Invocation(".application/any", "openapi", ByteString.EMPTY, true, "", "", false);

  /** Other values are ignored, since some tools name a character set in Content-Encoding. */
  private static final Pattern COMPRESSION =
      Pattern.compile("(?i)\\b(gzip|deflate|br|zstd|compress)\\b");

  private static final HttpMethod[] METHODS_OF_CALLS = {POST, GET, HEAD};

  private static final SecureRandom UNGUESSABLE = new SecureRandom();

  final EventLoop loop;
  final Holdings holdings;
  final OriginPolicy origins;
  final CryptoQueue crypto;
  final Flusher flusher;

  /** It is empty between two calls. */
  final CallBody.Writer bodyWriter = new CallBody.Writer();

  private final NodeControls node;
  private final AccessControl access;
  private final Lane lane;
  private final SocketProtocol otherProtocol;

  /** The lane is null on a node that is not an edge. */
  Routes(
      NodeControls node,
      Lane lane,
      EventLoop loop,
      Budgets budgets,
      SocketProtocol.Factory otherProtocol) {
    this.node = node;
    this.origins = node.originPolicy();
    this.access = node.httpSecurity().access();
    this.lane = lane;
    this.loop = loop;
    this.holdings = new Holdings(budgets.connections(), () -> loop.ticker().nanoTime());
    this.otherProtocol = otherProtocol.create(loop, holdings);
    this.flusher = new Flusher(loop);
    this.crypto = new CryptoQueue(loop);
  }

  /** Whether serving it may mean checking a signature. */
  boolean hasUncheckedToken(FullHttpRequest request) {
    return access.hasUncheckedToken(request);
  }

  void serve(FullHttpRequest request, HttpConnection client) throws Refusal {
    if (request.uri().startsWith(WebRoute.PREFIX)) {
      new WebRoute(edge(), access, origins, client).serve(request);
      return;
    }
    origins.check(request, access.asksForTokens());
    if (OriginPolicy.isPreflight(request)) {
      client.respond(OriginPolicy.answerToPreflight(request));
      return;
    }
    String uri = request.uri();
    int mark = uri.indexOf('?');
    String path = mark < 0 ? uri : uri.substring(0, mark);
    String query = mark < 0 ? "" : uri.substring(mark + 1);
    SentPath.check(request, path);
    if (path.startsWith(OBJECTS)) {
      serveObject(request, path, query, client);
      return;
    }
    if (path.startsWith(RawSocket.PREFIX)) {
      serveRawSocket(request, path, query, client);
      return;
    }
    if (otherProtocol.serves(uri)) {
      serveOtherProtocol(request, client);
      return;
    }
    if (path.equals(NAMES)) {
      access.admitAnyClient(request, client.channel());
      allow(request, POST);
      String within = Inputs.parameters(query).getOrDefault("jurisdiction", "");
      client.answer(edge().generateName(within, request.headers().get(HOME, ""), UNGUESSABLE));
      return;
    }
    if (path.equals(GENERATION)) {
      access.admitAnyClient(request, client.channel());
      allow(request, GET, HEAD);
      client.answer(edge().describeGeneration());
      return;
    }
    access.admitOther(request, path);
    if (ConsoleFiles.has(path)) {
      allow(request, GET, HEAD);
      client.respond(ConsoleFiles.at(path));
      return;
    }
    if (ClusterRoutes.has(path)) {
      ClusterRoutes.serve(request, path, cluster()).thenAcceptAsync(client::respond, loop);
      return;
    }
    if (EraseRoute.has(path)) {
      var route = new EraseRoute(cluster(), client, loop);
      boolean erases = EraseRoute.erases(path) && !request.method().equals(GET);
      allow(request, erases ? POST : GET);
      (erases ? route.erase(edge(), bodyOf(request)) : route.status(path))
          .thenAcceptAsync(client::respond, loop);
      return;
    }
    if (FoundingRoutes.has(path)) {
      FoundingRoutes.serve(request, path, query, node).thenAcceptAsync(client::respond, loop);
      return;
    }
    if (DeadLetterRoutes.has(path)) {
      new DeadLetterRoutes(edge(), access, client).serve(request, path, Inputs.parameters(query));
      return;
    }
    if (DeployRoutes.has(path)) {
      allow(request, POST);
      new DeployRoutes(edge(), node, client, loop).serve(path, bodyOf(request));
      return;
    }
    if (path.equals(FeedRoute.PATH)) {
      allow(request, GET);
      access.requireFullAdmin(request);
      FeedRoute.serve(Inputs.parameters(query), node).thenAcceptAsync(client::respond, loop);
      return;
    }
    if (path.equals(ImportRoute.PATH)) {
      allow(request, POST, GET);
      access.requireFullAdmin(request);
      if (request.method().equals(GET)) {
        ImportRoute.describeTypes(cluster()).thenAcceptAsync(client::respond, loop);
      } else {
        new ImportRoute(edge(), client).serve(bodyOf(request));
      }
      return;
    }
    if (BackupRoutes.has(path)) {
      access.requireFullAdmin(request);
      BackupRoutes.serve(request, path, node).thenAcceptAsync(client::respond, loop);
      return;
    }
    if (path.equals("/v1/admin/vouch")) {
      allow(request, POST);
      client.respond(VouchRoute.serve(query, node));
      return;
    }
    switch (path) {
      case "/healthz" -> client.respond(Responses.text(200, "ok\n"));
      case SocketCheck.PATH -> SocketCheck.serve(request, client);
      case "/readyz" -> client.respond(readiness(node.obstacles()));
      case "/readyz/edge" -> {
        edge();
        client.respond(readiness(node.edgeObstacles()));
      }
      case "/metrics" -> client.respond(Responses.text(200, node.metrics()));
      case "/v1/openapi.json" -> {
        allow(request, GET, HEAD);
        edge().call(client.share, DESCRIBE_APPLICATION, client::answer);
      }
      case "/v1/admin/shards" -> {
        allow(request, GET, HEAD);
        answer(client, edge().inspector().shards());
      }
      default -> {
        String[] segments =
            path.startsWith(ADMIN_OBJECTS) ? segmentsOf(path, ADMIN_OBJECTS) : new String[0];
        serveAdminObjects(request, segments, query, client);
      }
    }
  }

  /** No path has over three segments after its prefix, so the rest is left in one piece. */
  private static String[] segmentsOf(String path, String prefix) {
    return path.substring(prefix.length()).split("/", 4);
  }

  private void serveAdminObjects(
      FullHttpRequest request, String[] segments, String query, HttpConnection client)
      throws Refusal {
    if (segments.length == 1 && !segments[0].isEmpty()) {
      allow(request, GET, HEAD);
      answer(client, list(Inputs.type(segments[0]), Inputs.parameters(query)));
      return;
    } else if (segments.length == 3 && segments[2].equals("state")) {
      allow(request, GET, HEAD);
      access.requireFullAdmin(request);
      StateRoute.serve(Inputs.object(segments[0], segments[1]), Inputs.parameters(query), node)
          .thenAcceptAsync(client::respond, loop);
      return;
    } else if (segments.length == 3 && segments[2].equals("log")) {
      allow(request, GET, HEAD);
      access.requireFullAdmin(request);
      StateRoute.serveLog(Inputs.object(segments[0], segments[1]), Inputs.parameters(query), node)
          .thenAcceptAsync(client::respond, loop);
      return;
    } else if (segments.length == 3 && segments[2].equals("restore")) {
      allow(request, POST);
      access.requireFullAdmin(request);
      new RestoreRoute(edge(), client)
          .serve(Inputs.object(segments[0], segments[1]), bodyOf(request));
      return;
    } else if (segments.length == 3 && segments[2].equals("sql")) {
      allow(request, GET, HEAD);
      access.requireFullAdmin(request);
      new SqlRoute(edge(), client)
          .serve(Inputs.object(segments[0], segments[1]), Inputs.parameters(query));
      return;
    } else if (segments.length == 3 && segments[2].equals("quarantine")) {
      allow(request, DELETE);
      String key = Inputs.key(request.headers().get(KEY));
      var end = Invocation.endQuarantine(Inputs.object(segments[0], segments[1]), key);
      edge().call(client.share, end, client::answer);
      return;
    } else if (segments.length == 3 && segments[2].equals("move")) {
      allow(request, POST);
      String object = Inputs.object(segments[0], segments[1]);
      edge().move(object, Inputs.homeIn(bodyOf(request)), client::answer);
      return;
    } else if (segments.length == 3 && segments[2].equals("discard")) {
      allow(request, POST);
      access.requireFullAdmin(request);
      int shard = StateRoute.shardOfCopy(Inputs.parameters(query));
      edge().discardSecondCopy(Inputs.object(segments[0], segments[1]), shard, client::answer);
      return;
    } else if (segments.length == 3 && segments[2].equals("follow")) {
      allow(request, POST);
      edge().letFollow(Inputs.object(segments[0], segments[1]), client::answer);
      return;
    } else if (segments.length != 2) {
      throw new Refusal(Code.NOT_FOUND, "calls go to /v1/objects/{type}/{name}/{method}");
    }
    allow(request, GET, HEAD, DELETE);
    String object = Inputs.object(segments[0], segments[1]);
    if (request.method().equals(DELETE)) {
      String key = Inputs.key(request.headers().get(KEY));
      edge().call(client.share, Invocation.delete(object, key), client::answer);
    } else {
      answer(client, edge().inspector().object(object));
    }
  }

  private ClusterControls cluster() throws Refusal {
    return node.cluster().orElseThrow(() -> new Refusal(Code.UNAVAILABLE, "this node is starting"));
  }

  private CompletableFuture<?> list(String type, Map<String, String> query) throws Refusal {
    return edge()
        .lister()
        .list(
            type,
            query.getOrDefault("prefix", ""),
            query.getOrDefault("after", ""),
            Inputs.limit(query));
  }

  private EncodedResponse readiness(List<String> obstacles) {
    List<String> lines = new ArrayList<>(obstacles.isEmpty() ? List.of("ready") : obstacles);
    lines.addAll(node.warnings());
    return Responses.text(obstacles.isEmpty() ? 200 : 503, String.join("\n", lines) + "\n");
  }

  private void serveOtherProtocol(FullHttpRequest request, HttpConnection client) throws Refusal {
    SocketProtocol.Target target = otherProtocol.targetOf(request.uri());
    try {
      serveSocket(request, clientsObject(target.type(), target.name()), target.query(), client);
    } catch (Refusal refusal) {
      otherProtocol.refuse(request, target, refusal, client);
    }
  }

  private void serveObject(
      FullHttpRequest request, String path, String query, HttpConnection client) throws Refusal {
    int nameAt = path.indexOf('/', OBJECTS.length()) + 1;
    int methodAt = nameAt == 0 ? 0 : path.indexOf('/', nameAt) + 1;
    if (nameAt == 0 || (methodAt > 0 && path.indexOf('/', methodAt) >= 0)) {
      throw Refusal.badRequest(
          "the path is /v1/objects/{type}/{name}/{method}; write a slash in a name as %2F");
    }
    String object =
        clientsObject(
            path.substring(OBJECTS.length(), nameAt - 1),
            path.substring(nameAt, methodAt == 0 ? path.length() : methodAt - 1));
    if (methodAt == 0) {
      serveSocket(request, object, query, client);
    } else {
      serveCall(request, object, path.substring(methodAt), query, client);
    }
  }

  private void serveSocket(
      FullHttpRequest request, String object, String query, HttpConnection client) throws Refusal {
    String home = Inputs.home(request.headers().get(HOME, ""));
    Lane edge = edge();
    Map<String, String> parameters = Inputs.parameters(query);
    OptionalLong after = Inputs.after(parameters);
    var socket =
        otherProtocol.serves(request.uri())
            ? otherProtocol.newSocket(request, client, flusher)
            : new Socket(request, client, flusher, Inputs.wantsPresence(parameters));
    socket.setHistory(edge, Inputs.generation(parameters));
    socket.admitted(access.admitSocket(request, parameters, object, client.channel(), crypto));
    socket.setParameters(Inputs.socketParameters(parameters));
    socket.seated(edge.join(object, home, after, socket));
  }

  private void serveRawSocket(
      FullHttpRequest request, String path, String query, HttpConnection client) throws Refusal {
    String[] segments = path.substring(RawSocket.PREFIX.length()).split("/", 3);
    if (segments.length < 2) {
      throw Refusal.badRequest("the path is /v1/raw/{type}/{name}; write a slash in a name as %2F");
    }
    String object = clientsObject(segments[0], segments[1]);
    Inputs.checkHandlersPath(RawSocket.pathIn(path));
    String home = Inputs.home(request.headers().get(HOME, ""));
    Lane edge = edge();
    Map<String, String> parameters = Inputs.parameters(query);
    var socket = new RawSocket(request, client, flusher);
    socket.admitted(access.admitSocket(request, parameters, object, client.channel(), crypto));
    socket.setParameters(Inputs.rawSocketParameters(parameters));
    socket.seated(edge.join(object, home, OptionalLong.empty(), socket));
  }

  private void serveCall(
      FullHttpRequest request, String object, String rawMethod, String query, HttpConnection client)
      throws Refusal {
    HttpHeaders headers = request.headers();
    String home = Inputs.home(headers.get(HOME, ""));
    Lane edge = edge();
    CallerInfo caller = access.admitCall(request, object, client.channel());
    allow(request, METHODS_OF_CALLS);
    boolean isPost = request.method().equals(POST);
    String key = Inputs.key(headers.get(KEY));
    String bodyName = isPost ? headers.get(RawBytes.BODY) : null;
    String method = Inputs.method(Inputs.decode(rawMethod));
    ByteString arguments =
        isPost
            ? argumentsOfPost(request, query, bodyName)
            : Inputs.argumentsIn(query, headers.get(NULLS));
    var invocation =
        new Invocation(
            bodyWriter
                .object(object)
                .method(method)
                .key(isPost ? key : "")
                .arguments(arguments)
                .toBody(),
            !isPost,
            home,
            Inputs.isQuorumRead(headers.get(READ)),
            caller,
            spanFor(headers, edge.tracing()),
            Inputs.strings(isPost ? stringsOfPost(headers, bodyName) : headers.get(STRINGS)),
            bodyName == null ? "" : Inputs.decode(bodyName));
    edge.call(client.share, invocation, RawBytes.expectAnswer(headers, client), 0);
  }

  private static ByteString argumentsOfPost(FullHttpRequest request, String query, String bodyName)
      throws Refusal {
    String nulls = request.headers().get(NULLS);
    if (bodyName != null) {
      return RawBytes.arguments(query, nulls, Inputs.decode(bodyName), bodyOf(request));
    } else if (!query.isEmpty() || nulls != null) {
      throw Refusal.badRequest(
          "a POST takes its arguments as a JSON object in its body, and not in its query");
    }
    return bodyOf(request);
  }

  /** Naming a string tells the host that a POST's arguments are to be read as a query's. */
  private static String stringsOfPost(HttpHeaders headers, String bodyName) {
    return bodyName == null || !headers.contains(STRINGS)
        ? bodyName
        : bodyName + "," + headers.get(STRINGS);
  }

  static String clientsObject(String rawType, String rawName) throws Refusal {
    String object = Inputs.object(rawType, rawName);
    if (object.startsWith(".")) {
      // Such built-in types are for operators, and a client's scope for any type must not do.
      throw new Refusal(Code.UNKNOWN_TYPE, "there is no such type");
    }
    return object;
  }

  static Span spanFor(HttpHeaders headers, Tracing tracing) {
    return tracing.isOn()
        ? tracing.startAtEdge(headers.get(TRACEPARENT), Inputs.traceState(headers.get(TRACESTATE)))
        : Tracing.UNTRACED;
  }

  private static ByteString bodyOf(FullHttpRequest request) throws Refusal {
    String encoding = request.headers().get(HttpHeaderNames.CONTENT_ENCODING);
    if (encoding != null && COMPRESSION.matcher(encoding).find()) {
      throw Refusal.badRequest(
          "the body has a Content-Encoding that compresses it; send it uncompressed");
    }
    return UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(request.content()));
  }

  private static void answer(HttpConnection client, CompletableFuture<?> future) {
    future.whenComplete(
        (value, failure) ->
            client.respond(
                failure == null
                    ? Responses.json(value)
                    : Responses.of(
                        Result.refusal(Code.UNAVAILABLE, "no replica answered in time"))));
  }

  static void allow(FullHttpRequest request, HttpMethod... methods) throws Refusal {
    if (!Arrays.asList(methods).contains(request.method())) {
      throw Refusal.badRequest("this path takes " + methods[0] + ", not " + request.method());
    }
  }

  private Lane edge() throws Refusal {
    if (lane == null) {
      throw new Refusal(Code.NOT_FOUND, "this node is not an edge");
    }
    return lane;
  }
}
