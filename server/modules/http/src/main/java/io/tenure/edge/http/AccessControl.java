package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpHeaderNames.AUTHORIZATION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.tenure.edge.Code;
import io.tenure.edge.metering.CryptoQueue;
import io.tenure.security.Quota;
import io.tenure.security.RateLimiter;
import io.tenure.security.tokens.AccessToken;
import io.tenure.security.tokens.AdminTokens;
import io.tenure.security.tokens.InvalidTokenException;
import io.tenure.security.tokens.Scopes.Access;
import io.tenure.security.tokens.SecretFiles;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.security.tokens.UnverifiedTokens;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.CallerKeys;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Authenticates and authorises each request before it is served, and holds each caller to its
 * limits. Objects need a client's token. Every other path needs an admin token unless it is listed
 * here as public, so a path that somebody adds is closed until they decide otherwise. All of a
 * node's loops share one instance.
 */
public final class AccessControl {
  /** A browser cannot give a WebSocket headers, so it offers this and its token as subprotocols. */
  public static final String SUBPROTOCOL = "tenure";

  static final String SUBPROTOCOL_BEARER = "bearer.";
  private static final String BEARER = "Bearer ";
  private static final Set<String> PUBLIC_PATHS =
      Set.of("/healthz", SocketCheck.PATH, "/readyz", "/readyz/edge");

  /** Each of these four is null if the node does without it. */
  private final TokenVerifier tokens;

  private final Supplier<AdminTokens> adminTokens;
  private final RateLimiter rates;
  private final Quota sockets;

  private final Map<EventLoop, KeyWithdrawalWatch> watches = new ConcurrentHashMap<>();

  private volatile Optional<AdminTokens> initToken = Optional.empty();

  /** What the other nodes let this one do for an operator. */
  private volatile Supplier<Access> warranted = () -> Access.WRITE;

  public AccessControl(
      Optional<TokenVerifier> tokens,
      Optional<Supplier<AdminTokens>> adminTokens,
      ClientLimits limits) {
    this.tokens = tokens.orElse(null);
    // A port that asks clients for tokens is reached by strangers, so its admin paths cannot be
    // open.
    this.adminTokens = adminTokens.orElse(tokens.isPresent() ? () -> AdminTokens.NONE : null);
    int rate = limits.callsPerSecondPerCaller();
    this.rates = rate == ClientLimits.UNLIMITED ? null : new RateLimiter(rate, System::nanoTime);
    int most = limits.socketsPerCaller();
    this.sockets = most == ClientLimits.UNLIMITED ? null : new Quota(most);
  }

  /** On a node whose admin paths are closed to everybody, lets this token found a cluster. */
  public void allowFoundingWith(AdminTokens token) {
    initToken = Optional.of(token);
  }

  /** The other nodes would drop what goes beyond this, so the operator is told why at once. */
  public void limitOperatorsTo(Supplier<Access> access) {
    warranted = access;
  }

  boolean asksForTokens() {
    return tokens != null;
  }

  /** Returns the caller, who has no subject on a node that asks for no tokens. */
  CallerInfo admitCall(HttpRequest request, String object, Channel channel) throws Refusal {
    String text = bearerIn(request);
    boolean mayHaveKey = request.method().equals(HttpMethod.POST);
    CallerInfo caller =
        tokens == null
            ? unverified(mayHaveKey ? text : null)
            : callerOf(verify(text, channel), object);
    takeFromRate(caller, channel);
    return caller;
  }

  /** The caller of an object's HTTP handler. Nothing is taken from its rate. */
  CallerInfo identify(HttpRequest request, String object, Channel channel, boolean writes)
      throws Refusal {
    String text = bearerIn(request);
    CallerInfo caller =
        tokens == null ? unverified(writes ? text : null) : callerOf(verify(text, channel), object);
    if (writes && caller.getReadOnly()) {
      throw new Refusal(Code.FORBIDDEN, "the token may only read this object, so use GET");
    }
    return caller;
  }

  /**
   * Whose idempotency keys a request without a scope has. It is empty if the request has no token,
   * or another system's. One of ours that is not accepted is refused, because an earlier or later
   * attempt with a good token would not share this one's key. So is one that may be either.
   */
  String keyOwnerOf(HttpRequest request, Channel channel) throws Refusal {
    String text = bearerIn(request);
    if (isOurToken(text)) {
      return verify(text, channel).subject();
    } else if (tokens != null && tokens.mayBeAcceptedElsewhere(text)) {
      throw new Refusal(
          Code.UNAVAILABLE,
          "this edge does not accept the token, and cannot tell whether another edge would, so it"
              + " does not know whose idempotency key this is. If the token is another system's,"
              + " give the edges --jwt-issuer or --jwt-audience");
    }
    return "";
  }

  /** Lets a request without a scope find an attempt whose token another edge judged otherwise. */
  static CallerInfo withTokenOf(HttpRequest request, CallerInfo sender, String path) {
    String text = bearerIn(request);
    String subject = UnverifiedTokens.subjectOf(text);
    return subject.isEmpty() ? sender : CallerKeys.withToken(sender, subject, path, text);
  }

  /** Whether the request, whose token has been checked, has one that is meant for this cluster. */
  boolean hasOwnCredential(HttpRequest request) {
    String text = bearerIn(request);
    return isOurToken(text)
        || (text != null && adminTokens != null && adminTokens.get().accessOf(text) != Access.NONE);
  }

  private boolean isOurToken(String text) {
    return tokens != null && text != null && tokens.isMeantForThisCluster(text);
  }

  /** For a request that touches no object, so that any valid token will do. */
  void admitAnyClient(HttpRequest request, Channel channel) throws Refusal {
    CallerInfo.Builder caller = CallerInfo.newBuilder();
    if (tokens != null) {
      caller.setSubject(verify(bearerIn(request), channel).subject());
    }
    takeFromRate(caller.build(), channel);
  }

  /** The session counts among its caller's sockets until it is ended. */
  SocketSession admitSocket(
      HttpRequest request,
      Map<String, String> query,
      String object,
      Channel channel,
      CryptoQueue crypto)
      throws Refusal {
    String text = socketTokenIn(request, query);
    AccessToken token = tokens == null ? null : verify(text, channel);
    CallerInfo caller = token == null ? unverified(text) : callerOf(token, object);
    takeFromRate(caller, channel);
    return sessionFor(token, caller, object, channel, crypto);
  }

  /** The token of a request that {@link #identify} has accepted. Null if none is asked for. */
  AccessToken tokenOf(HttpRequest request, Channel channel) throws Refusal {
    return tokens == null ? null : verify(bearerIn(request), channel);
  }

  /** Counts as one of the caller's sockets, and lasts as long as the token, which may be null. */
  SocketSession sessionFor(
      AccessToken token, CallerInfo caller, String object, Channel channel, CryptoQueue crypto)
      throws Refusal {
    Object holder = keyOf(caller, channel);
    if (sockets != null && !sockets.tryAcquire(holder)) {
      throw new Refusal(Code.OVERLOADED, "this caller has too many sockets open at this edge");
    }
    Runnable release = sockets == null ? () -> {} : () -> sockets.release(holder);
    return new SocketSession(this, channel, crypto, object, token, caller, release);
  }

  /** Only for a node that asks for tokens. */
  KeyWithdrawalWatch watchOn(EventLoop loop) {
    return watches.computeIfAbsent(loop, _ -> new KeyWithdrawalWatch(tokens, loop));
  }

  /** For every path that is not an object's. */
  void admitOther(HttpRequest request, String path) throws Refusal {
    if (PUBLIC_PATHS.contains(path) || ConsoleFiles.has(path)) {
      return;
    }
    boolean onlyReads =
        request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    Access needed = onlyReads ? Access.READ : Access.WRITE;
    if (adminTokens != null) {
      requireAdminToken(request, path, needed);
    }
    if (path.startsWith("/v1/") && !FoundingRoutes.has(path)) {
      requireWarrant(needed);
    }
  }

  private void requireAdminToken(HttpRequest request, String path, Access needed) throws Refusal {
    String presented = bearerIn(request);
    if (initToken.isPresent() && FoundingRoutes.has(path)) {
      if (presented == null || initToken.get().accessOf(presented) != Access.WRITE) {
        throw new Refusal(
            Code.UNAUTHENTICATED,
            "this path needs the token in the file %s in the node's data folder. Give that file to the command as --admin-token-file"
                .formatted(SecretFiles.INIT_TOKEN));
      }
      return;
    }
    Access access = presented == null ? Access.NONE : adminTokens.get().accessOf(presented);
    if (access == Access.NONE) {
      throw new Refusal(
          Code.UNAUTHENTICATED, "this path needs a token from the node's --admin-token-file");
    }
    if (!access.includes(needed)) {
      throw new Refusal(Code.FORBIDDEN, "this admin token is read-only");
    }
  }

  private void requireWarrant(Access needed) throws Refusal {
    if (!warranted.get().includes(needed)) {
      throw new Refusal(
          Code.FORBIDDEN,
          "an edge or a host acts for an operator only with %s token that is in the coordinators' --admin-token-file too, and this node has none; give it one, or ask another node"
              .formatted(needed == Access.WRITE ? "a full admin" : "an admin"));
    }
  }

  /**
   * For a path that only reads, and yet is not for a read-only token, such as a metrics scraper's.
   * The request must have passed {@link #admitOther}.
   */
  void requireFullAdmin(HttpRequest request) throws Refusal {
    if (adminTokens != null && adminTokens.get().accessOf(bearerIn(request)) != Access.WRITE) {
      throw new Refusal(Code.FORBIDDEN, "a read-only admin token may not see objects' data");
    }
    requireWarrant(Access.WRITE);
  }

  /** It errs toward yes, since it does not know which of a request's tokens its path will take. */
  boolean hasUncheckedToken(HttpRequest request) {
    if (tokens == null) {
      return false;
    } else if (!request.headers().contains(UPGRADE)) {
      return isUnchecked(bearerIn(request));
    }
    try {
      int mark = request.uri().indexOf('?');
      String query = mark < 0 ? "" : request.uri().substring(mark + 1);
      return isUnchecked(bearerIn(request))
          || isUnchecked(socketTokenIn(request, Inputs.parameters(query)));
    } catch (Refusal _) {
      return false;
    }
  }

  boolean isUnchecked(String token) {
    return tokens != null && token != null && !tokens.remembers(token);
  }

  AccessToken verify(String token, Channel channel) throws Refusal {
    if (token == null) {
      throw new Refusal(Code.UNAUTHENTICATED, "send a token, as in 'Authorization: Bearer TOKEN'");
    }
    try {
      return tokens.verify(token);
    } catch (InvalidTokenException e) {
      if (!e.isTemporary() && isUnchecked(token)) {
        CryptoQueue.noteBadToken(channel);
      }
      throw new Refusal(e.isTemporary() ? Code.UNAVAILABLE : Code.UNAUTHENTICATED, e.getMessage());
    }
  }

  static CallerInfo callerOf(AccessToken token, String object) throws Refusal {
    return token
        .callerOf(object)
        .orElseThrow(() -> new Refusal(Code.FORBIDDEN, token.whyOutOfScope()));
  }

  /** See {@link CallerKeys}. */
  private static CallerInfo unverified(String token) {
    String subject = UnverifiedTokens.subjectOf(token);
    return subject.isEmpty()
        ? CallerInfo.getDefaultInstance()
        : CallerInfo.newBuilder().setUnverifiedSubject(subject).build();
  }

  void takeFromRate(CallerInfo caller, Channel channel) throws Refusal {
    if (rates != null && !rates.tryAcquire(keyOf(caller, channel))) {
      throw new Refusal(Code.OVERLOADED, "this caller is over its rate at this edge");
    }
  }

  private static Object keyOf(CallerInfo caller, Channel channel) {
    return caller.getSubject().isEmpty() ? CryptoQueue.addressOf(channel) : caller.getSubject();
  }

  private static String bearerIn(HttpRequest request) {
    String header = request.headers().get(AUTHORIZATION);
    return header != null && header.regionMatches(true, 0, BEARER, 0, BEARER.length())
        ? header.substring(BEARER.length()).strip()
        : null;
  }

  private static String socketTokenIn(HttpRequest request, Map<String, String> query) {
    String offered = Inputs.subprotocol(request.headers(), SUBPROTOCOL_BEARER);
    if (offered != null) {
      return offered;
    }
    String inHeader = bearerIn(request);
    return inHeader != null ? inHeader : Inputs.accessToken(query);
  }
}
