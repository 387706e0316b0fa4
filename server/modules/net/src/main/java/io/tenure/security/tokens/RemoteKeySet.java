package io.tenure.security.tokens;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tenure.security.NoCredentialException;
import io.tenure.wire.Hashes;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An identity provider's published keys. They are fetched in the background, so no request ever
 * waits for the provider, and the last good set stays in use while it is down.
 *
 * <p>Some providers sign with a new key as soon as they have made it. So an unknown key counts as
 * false only once a fetch that began after its first token arrived has come back without it.
 */
public final class RemoteKeySet implements KeySource {
  private static final Logger log = LoggerFactory.getLogger(RemoteKeySet.class);

  /** A key that the provider has withdrawn is accepted for so much longer. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(5);

  /** However many tokens name unknown keys, the provider is asked no more often. */
  private static final Duration SHORTEST_INTERVAL = Duration.ofSeconds(2);

  /** For so long a withdrawn key is refused outright. Later the provider may have it again. */
  static final Duration JUST_WITHDRAWN = SHORTEST_INTERVAL.multipliedBy(2);

  private static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final int LARGEST_SET_BYTES = 1 << 20;

  private static final int MOST_UNKNOWN_KEYS = 10_000;

  /** After this an unknown key is looked for afresh, in case it was published late. */
  private static final Duration UNKNOWN_KEY_LIFETIME = Duration.ofSeconds(30);

  /** By the hash of an unknown key's id, the number of the fetch that will show if it exists. */
  private final Cache<Long, Long> decidingFetches =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MOST_UNKNOWN_KEYS)
          .expireAfterWrite(UNKNOWN_KEY_LIFETIME)
          .build();

  private final AtomicLong lastBegunFetch = new AtomicLong();
  private volatile long lastGoodFetch;

  /** The set before the present one. A key that has just been withdrawn need not be looked for. */
  private volatile SigningKeys formerKeys = SigningKeys.NONE;

  private volatile long changedNanos;

  private final URI address;

  /** A server that also has WebSockets may refuse the offer of an upgrade to HTTP/2. */
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT).build();

  private volatile SigningKeys keys = SigningKeys.NOT_FETCHED;
  private volatile boolean isFetchWanted = true;
  private String fetchedText = "";
  private String lastFailure = "";
  private long fetchedNanos;

  public RemoteKeySet(URI address) {
    this.address = address;
    Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().name("jwks").daemon().factory())
        .scheduleWithFixedDelay(this::fetchIfDue, 0, SHORTEST_INTERVAL.toNanos(), NANOSECONDS);
  }

  @Override
  public SigningKeys current() {
    return keys;
  }

  @Override
  public boolean isLookingFor(String keyId) {
    long decidingFetch = decidingFetches.get(Hashes.of(keyId), _ -> lastBegunFetch.get() + 1);
    isFetchWanted = true;
    boolean hasJustChanged = System.nanoTime() - changedNanos < JUST_WITHDRAWN.toNanos();
    boolean isKnown =
        keys.hasKeyWithId(keyId) || (hasJustChanged && formerKeys.hasKeyWithId(keyId));
    // Providers name their keys, so a token that names none is not worth waiting for.
    return !isKnown && !keyId.isEmpty() && lastGoodFetch < decidingFetch;
  }

  private void fetchIfDue() {
    if (!isFetchWanted && System.nanoTime() - fetchedNanos < REFRESH_INTERVAL.toNanos()) {
      return;
    }
    try {
      isFetchWanted = false;
      long number = lastBegunFetch.incrementAndGet();
      String text = fetch();
      if (!text.equals(fetchedText)) {
        SigningKeys fetched = keysIn(text);
        // What was found out about a key before it was published no longer holds.
        keys.ids().forEach(id -> decidingFetches.invalidate(Hashes.of(id)));
        changedNanos = System.nanoTime();
        formerKeys = keys;
        keys = fetched;
        fetchedText = text;
        log.info("Fetched the signing keys from {}", address);
      }
      lastGoodFetch = number;
      fetchedNanos = System.nanoTime();
      lastFailure = "";
    } catch (IOException | GeneralSecurityException | RuntimeException e) {
      isFetchWanted = true;
      if (!lastFailure.equals(e.toString())) {
        lastFailure = e.toString();
        log.warn("Cannot fetch the signing keys from {}: {}", address, lastFailure);
      }
    }
  }

  private SigningKeys keysIn(String text) throws GeneralSecurityException {
    try {
      return SigningKeys.ofKeySet(text);
    } catch (NoCredentialException _) {
      log.warn("There is no public key at {}, so every token is refused", address);
      return SigningKeys.NONE;
    }
  }

  private String fetch() throws IOException {
    var pending =
        http.sendAsync(
            HttpRequest.newBuilder(address).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(), LARGEST_SET_BYTES));
    try {
      HttpResponse<String> response = pending.get(TIMEOUT.toNanos(), NANOSECONDS);
      if (response.statusCode() != 200) {
        throw new IOException("status " + response.statusCode());
      }
      return response.body();
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      pending.cancel(true);
      throw new IOException(e);
    }
  }
}
