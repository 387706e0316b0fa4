package io.tenure.client;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/**
 * A client of one cluster. Make one and share it.
 *
 * {@snippet :
 * interface Counter {
 *   long add(long by);
 * }
 *
 * try (var tenure = TenureClient.of("http://127.0.0.1:7400", "http://127.0.0.1:7401")) {
 *   long total = tenure.object("counter", "visits").as(Counter.class).add(1);
 * }
 * }
 *
 * <p>Each call gets an idempotency key, and is retried under that key, through other edges if need
 * be, until it is answered or its time is up. So it is applied at most once.
 */
public final class TenureClient implements AutoCloseable {
  private final Transport transport;
  private final Caller caller;
  private final Duration timeout;
  private final Duration heartbeat;

  private TenureClient(Builder builder) {
    this.transport = new Transport(builder.attemptTimeout, builder.token, builder.tls);
    this.caller =
        new Caller(
            transport, new EdgeSelector(builder.edges, transport::isReady, System::nanoTime));
    this.timeout = builder.timeout;
    this.heartbeat = builder.heartbeat;
  }

  /** A client with the default settings. See {@link #builder}. */
  public static TenureClient of(String... edges) {
    return builder(Stream.of(edges).map(URI::create).toList()).build();
  }

  /** Takes the edges' base URLs, nearest first. Later ones are used while earlier ones fail. */
  public static Builder builder(List<URI> edges) {
    return new Builder(edges);
  }

  /** Names an object, which exists from its first use. This sends nothing. */
  public RemoteObject object(String type, String name) {
    String path = "/v1/objects/" + Encoding.inUrl(type) + "/" + Encoding.inUrl(name);
    return new RemoteObject(caller, path, new CallOptions(timeout, null, null, false), heartbeat);
  }

  /**
   * Asks for a name that nobody has used or could guess. You may put any text in front of it. Its
   * object lives in the edge's region, and its first write is quicker.
   */
  public String newName() {
    return newName(null);
  }

  /** As {@link #newName()}, for an object that is to live in this region. */
  public String newName(String home) {
    String answer =
        caller.postWithoutEffect("/v1/names", new CallOptions(timeout, null, home, false));
    return Encoding.JSON.readTree(answer).get("name").asString();
  }

  /**
   * Asks which history the cluster's event numbers belong to. It is 0 unless the cluster was
   * restored from a backup. Ask before you read an object's state, and subscribe with the answer.
   */
  public long generation() {
    String answer =
        caller.read("/v1/generation", Query.EMPTY, new CallOptions(timeout, null, null, false));
    return Encoding.JSON.readTree(answer).get("generation").asLong();
  }

  /** Ends all subscriptions. Calls that are under way fail with the code {@code aborted}. */
  @Override
  public void close() {
    transport.close();
  }

  /** The settings of a client. */
  public static final class Builder {
    private final List<URI> edges;
    private Duration timeout = Duration.ofSeconds(30);
    private Duration attemptTimeout = Duration.ofSeconds(12);
    private Duration heartbeat = Duration.ofSeconds(3);
    private Supplier<String> token = () -> null;
    private SSLContext tls;

    private Builder(List<URI> edges) {
      if (edges.isEmpty() || !edges.stream().allMatch(Builder::isHttp)) {
        throw new IllegalArgumentException(
            "edges must be one or more http:// or https:// URLs, not " + edges);
      }
      this.edges = List.copyOf(edges);
    }

    private static boolean isHttp(URI url) {
      return url.getHost() != null && String.valueOf(url.getScheme()).matches("https?");
    }

    /** How long a call may take, all retries included. The default is 30 seconds. */
    public Builder timeout(Duration timeout) {
      this.timeout = CallOptions.requirePositive(timeout);
      return this;
    }

    /**
     * How long to wait for one edge before trying the next. The default is 12 seconds, because a
     * healthy edge may hold a call for 10 seconds while its object fails over.
     */
    public Builder attemptTimeout(Duration attemptTimeout) {
      this.attemptTimeout = CallOptions.requirePositive(attemptTimeout);
      return this;
    }

    /**
     * A socket that has been silent for this long is pinged, and is replaced if it stays silent for
     * as long again. The default is 3 seconds.
     */
    public Builder heartbeat(Duration heartbeat) {
      this.heartbeat = CallOptions.requirePositive(heartbeat);
      return this;
    }

    // Gets calls past an edge that demands tokens. Off because only the application has one. Set it
    // for any such cluster. Not measured. No journal entry treats this option;
    // journal/security-at-the-edge.md has the edge's side.
    /**
     * The bearer token, if the edges demand one. It is asked for before every attempt and every
     * connection, on any thread, so the supplier should keep one until shortly before it expires.
     */
    public Builder token(Supplier<String> token) {
      this.token = token;
      return this;
    }

    // Trusts a private certificate authority. Off because the usual list covers public ones. Set it
    // if the nodes' HTTPS certificates come from your own, such as ./tenure cert. Not measured, and
    // no journal entry treats it.
    /** Decides which edges' certificates to trust. The default is the JVM's own. */
    public Builder tls(SSLContext tls) {
      this.tls = tls;
      return this;
    }

    public TenureClient build() {
      return new TenureClient(this);
    }
  }
}
