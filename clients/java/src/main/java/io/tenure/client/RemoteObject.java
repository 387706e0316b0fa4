package io.tenure.client;

import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An immutable reference to one object. Calls that overlap may be applied in any order.
 *
 * <p>Arguments are anything that becomes a JSON object: a map, a record, or an {@link
 * io.tenure.api.Json}. A call that fails throws a {@link RefusedException} if it had no effect, and
 * an {@link OutcomeUnknownException} if it may have had.
 */
public final class RemoteObject {
  private final Caller caller;
  private final String path;
  private final CallOptions options;
  private final Duration heartbeat;

  RemoteObject(Caller caller, String path, CallOptions options, Duration heartbeat) {
    this.caller = caller;
    this.path = path;
    this.options = options;
    this.heartbeat = heartbeat;
  }

  /**
   * Returns the object as an interface whose methods have the same names and parameter names as the
   * object's own. Compile the interface with {@code -parameters}.
   *
   * <p>A method that returns a {@link CompletableFuture} is asynchronous, and any other blocks. One
   * that is marked {@link io.tenure.api.ReadOnly} is sent as a {@link #read}.
   */
  public <T> T as(Class<T> methods) {
    return InterfaceProxy.of(methods, this);
  }

  /** Calls a method, which is applied at most once however often it has to be retried. */
  public <T> T call(String method, Object arguments, Class<T> resultType) {
    return this.<T>prepareCall(method, arguments, resultType).get();
  }

  /** Calls a read-only method. This is cheaper than {@link #call}, because no key is stored. */
  public <T> T read(String method, Object arguments, Class<T> resultType) {
    return this.<T>prepareRead(method, Query.of(arguments, Set.of()), resultType).get();
  }

  /** Like {@link #call}. Cancelling the future stops the retries, but the call may still apply. */
  public <T> CompletableFuture<T> callAsync(String method, Object arguments, Class<T> resultType) {
    return inBackground(prepareCall(method, arguments, resultType));
  }

  /** Like {@link #read}. */
  public <T> CompletableFuture<T> readAsync(String method, Object arguments, Class<T> resultType) {
    return inBackground(prepareRead(method, Query.of(arguments, Set.of()), resultType));
  }

  /**
   * Sends a request to the object's own HTTP handler. It is retried like a call, and takes effect
   * at most once. Whatever the handler answers is returned, and any other ending is thrown.
   */
  public WebResponse request(WebRequest request) {
    CallOptions keyed =
        request.header("Idempotency-Key").map(key -> withKey(key).options).orElse(options);
    return WebExchange.send(
        caller, path.replaceFirst("^/v1/objects/", "/v1/http/"), request, keyed);
  }

  /** Delivers the events from now on: in order, once each, whichever edges or owners fail. */
  public <E> Subscription subscribe(Class<E> eventType, Subscriber<E> subscriber) {
    return subscribe(OptionalLong.empty(), OptionalLong.empty(), eventType, subscriber);
  }

  // Also delivers earlier events, so that none is missed between two runs. Off because a new
  // subscriber has no position. Use it when you have kept state up to some event. Not measured, and
  // no journal entry treats it.
  /**
   * Delivers the events that follow number {@code seq}. Events count from 1. A cluster that was
   * restored from a backup answers any number but 0 with a reset, unless this subscriber has just
   * had one there.
   */
  public <E> Subscription subscribeAfter(long seq, Class<E> eventType, Subscriber<E> subscriber) {
    return subscribe(OptionalLong.of(seq), OptionalLong.empty(), eventType, subscriber);
  }

  /**
   * Delivers the events that follow number {@code seq}, or a reset if that number is from another
   * history than the cluster's.
   *
   * @param generation from {@link TenureClient#generation} or {@link Subscription#generation}
   */
  public <E> Subscription subscribeAfter(
      long seq, long generation, Class<E> eventType, Subscriber<E> subscriber) {
    return subscribe(OptionalLong.of(seq), OptionalLong.of(generation), eventType, subscriber);
  }

  private <E> Subscription subscribe(
      OptionalLong after, OptionalLong generation, Class<E> type, Subscriber<E> subscriber) {
    return new ResumingSubscription<>(caller, path, heartbeat, after, generation, type, subscriber)
        .start();
  }

  /**
   * Returns a reference whose calls all carry this idempotency key. Use it for one call only: to
   * repeat one whose outcome is unknown, or to make one that your own program may repeat.
   */
  public RemoteObject withKey(String key) {
    return with(new CallOptions(options.timeout(), key, options.home(), options.quorum()));
  }

  /** Returns a reference whose calls create the object in this region, if it is new. */
  public RemoteObject withHome(String region) {
    return with(new CallOptions(options.timeout(), options.key(), region, options.quorum()));
  }

  /** Returns a reference whose calls may take this long, all retries included. */
  public RemoteObject withTimeout(Duration timeout) {
    CallOptions.requirePositive(timeout);
    return with(new CallOptions(timeout, options.key(), options.home(), options.quorum()));
  }

  // Makes a read right whatever the clocks do. Off because it took 37 to 87 ms, against 2 ms from
  // the lease. Use it if a hypervisor may stop all of a host's clocks. See journal/leases.md and
  // journal/bugs/suspended-owner-answers-a-stale-read.md.
  /** Returns a reference whose reads are confirmed by storage, and not by the owner's lease. */
  public RemoteObject withQuorumReads() {
    return with(new CallOptions(options.timeout(), options.key(), options.home(), true));
  }

  private RemoteObject with(CallOptions changed) {
    return new RemoteObject(caller, path, changed, heartbeat);
  }

  /** Encodes the arguments at once, so that the caller is free to change them afterwards. */
  <T> Supplier<T> prepareCall(String method, Object arguments, Type resultType) {
    String target = path + "/" + Encoding.inUrl(method);
    Optional<RawBody> raw = RawBody.of(arguments);
    if (raw.isPresent()) {
      return () -> Encoding.decode(raw.get().send(caller, target, options), resultType);
    }
    String body = Encoding.asBody(arguments);
    return () -> Encoding.decode(caller.write(target, body, options), resultType);
  }

  <T> Supplier<T> prepareRead(String method, Query query, Type resultType) {
    String target = path + "/" + Encoding.inUrl(method);
    return () -> Encoding.decode(caller.read(target, query, options), resultType);
  }

  static <T> CompletableFuture<T> inBackground(Supplier<T> call) {
    var future = new CompletableFuture<T>();
    future.completeAsync(
        call,
        task -> {
          Thread thread = Thread.startVirtualThread(task);
          future.exceptionally(
              failure -> {
                if (failure instanceof CancellationException) {
                  thread.interrupt();
                }
                return null;
              });
        });
    return future;
  }

  @Override
  public String toString() {
    return path;
  }
}
