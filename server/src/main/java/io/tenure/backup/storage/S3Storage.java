package io.tenure.backup.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A backup under a prefix in a bucket. The SDK finds the credentials, and retries failures. */
public final class S3Storage implements BackupStorage {
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;

  /** A rival needs three more requests to finish or to give way. */
  private static final int MOST_LOOKS = 150;

  private static final Duration PAUSE = Duration.ofMillis(200);

  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /** The path is a bucket and perhaps a prefix. Without an endpoint, the store is Amazon's. */
  public S3Storage(String path, Optional<URI> endpoint, String region) {
    String[] parts = (path + "/").replaceAll("/+", "/").split("/", 2);
    this.bucket = parts[0];
    this.prefix = parts[1];
    // Many other stores lack Amazon's newer checksums and chunked uploads. A backup has checksums
    // of its own.
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(UrlConnectionHttpClient.builder())
            .region(Region.of(region))
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(service -> service.chunkedEncodingEnabled(false));
    endpoint.ifPresent(url -> builder.endpointOverride(url).forcePathStyle(true));
    this.client = builder.build();
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    try {
      client.putObject(it -> it.bucket(bucket).key(prefix + name), RequestBody.fromBytes(content));
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /**
   * Some stores ignore the condition on a put, or lack it. So each writer first puts a claim, and
   * goes on only once a listing shows no other. Of two writers, at least one sees the other's
   * claim. The one whose claim sorts last gives way.
   *
   * <p>If the put itself fails, the claim stays, since that put may yet arrive.
   */
  @Override
  public boolean create(String name, byte[] content) throws IOException {
    String claim = claimsOn(name) + UUID.randomUUID();
    boolean isFree;
    try {
      write(claim, new byte[0]);
      isFree = awaitRivals(name, claim) && read(name).isEmpty();
    } catch (IOException e) {
      withdraw(claim);
      throw e;
    }
    boolean isCreated = isFree && put(name, content);
    withdraw(claim);
    return isCreated;
  }

  private void withdraw(String claim) {
    try {
      delete(claim);
    } catch (IOException _) {
      // It does no harm beside the file, and without the file the next backup names it.
    }
  }

  @Override
  public List<String> claims(String name) throws IOException {
    return list(claimsOn(name));
  }

  private static String claimsOn(String name) {
    return name + ".claim-";
  }

  /** Returns whether this claim is now the only one. */
  private boolean awaitRivals(String name, String claim) throws IOException {
    for (int look = 0; look < MOST_LOOKS; look++) {
      List<String> rivals = list(claimsOn(name)).stream().filter(it -> !it.equals(claim)).toList();
      if (rivals.isEmpty() || rivals.stream().anyMatch(it -> it.compareTo(claim) < 0)) {
        return rivals.isEmpty();
      }
      try {
        Thread.sleep(PAUSE);
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return false;
  }

  private List<String> list(String start) throws IOException {
    try {
      return client
          .listObjectsV2(it -> it.bucket(bucket).prefix(prefix + start))
          .contents()
          .stream()
          .map(object -> object.key().substring(prefix.length()))
          .toList();
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  /** The condition is for writers of an earlier version, which put no claim. */
  private boolean put(String name, byte[] content) throws IOException {
    try {
      client.putObject(
          it -> it.bucket(bucket).key(prefix + name).ifNoneMatch("*"),
          RequestBody.fromBytes(content));
    } catch (S3Exception e) {
      if (e.statusCode() == NOT_IMPLEMENTED) {
        write(name, content);
      } else if (e.statusCode() != PRECONDITION_FAILED) {
        throw new IOException(e.getMessage(), e);
      }
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
    // The SDK repeats a put whose answer was lost, and that fails on this very file.
    Optional<byte[]> stored = read(name);
    return Arrays.equals(
        stored.orElseThrow(() -> new IOException(name + " cannot be read back")), content);
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    try (InputStream in = client.getObject(it -> it.bucket(bucket).key(prefix + name))) {
      return Optional.of(in.readNBytes(MOST_FILE_BYTES));
    } catch (NoSuchKeyException e) {
      return Optional.empty();
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void delete(String name) throws IOException {
    try {
      client.deleteObject(it -> it.bucket(bucket).key(prefix + name));
    } catch (SdkException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
