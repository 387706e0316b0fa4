package io.tenure.backup.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.admin.StallWatch;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** A backup under a prefix in a bucket. The SDK finds the credentials. */
public final class S3Storage implements BackupStorage {
  private static final Set<Integer> REFUSALS = Set.of(400, 403, 404, 405);
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int NOT_IMPLEMENTED = 501;
  private static final int BEYOND_THE_END = 416;

  /** A rival needs three more requests to finish or to give way. */
  private static final int MOST_LOOKS = 150;

  private static final Duration PAUSE = Duration.ofMillis(200);

  /** How long one request is repeated. It outlasts the restart of a store or of a proxy. */
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** A little longer than the SDK waits for an answer. */
  static final Duration LONGEST_STALL = Duration.ofSeconds(35);

  private final Duration longestStall;
  private final S3Retries retries;
  private final S3Client client;
  private final String bucket;
  private final String prefix;

  /** Whether the store has named the version of a file that it was given. */
  private volatile boolean namesVersions;

  /** The path is a bucket and perhaps a prefix. Without an endpoint, the store is Amazon's. */
  public S3Storage(String path, Optional<URI> endpoint, String region) {
    this(path, endpoint, region, new S3Retries(PATIENCE, System.err::println), LONGEST_STALL);
  }

  /** For a caller that repeats its requests by itself, and has to deliver within seconds. */
  public static S3Storage impatient(String path, Optional<URI> endpoint, String region) {
    return new S3Storage(
        path, endpoint, region, new S3Retries(Duration.ZERO, _ -> {}), LONGEST_STALL);
  }

  S3Storage(
      String path,
      Optional<URI> endpoint,
      String region,
      S3Retries retries,
      Duration longestStall) {
    this.longestStall = longestStall;
    this.retries = retries;
    String[] parts = (path + "/").replaceAll("/+", "/").split("/", 2);
    this.bucket = parts[0];
    this.prefix = parts[1];
    // Many other stores lack Amazon's newer checksums and chunked uploads. They all take
    // Content-MD5.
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

  /**
   * The region that Amazon's own tools would use. Unlike the SDK, this does not ask for the
   * machine's region, which takes seconds to fail on a machine that is not Amazon's.
   */
  public static String defaultRegion() {
    return Stream.of(System.getenv("AWS_REGION"), System.getenv("AWS_DEFAULT_REGION"))
        .filter(region -> region != null && !region.isBlank())
        .findFirst()
        .orElseGet(S3Storage::regionOfProfile);
  }

  private static String regionOfProfile() {
    try {
      return new AwsProfileRegionProvider().getRegion().id();
    } catch (SdkException _) {
      return Region.US_EAST_1.id();
    }
  }

  @Override
  public void write(String name, byte[] content) throws IOException {
    PutObjectRequest put = putOf(name, content).build();
    String version = retries.run("write " + name, () -> upload(put, content)).versionId();
    if (version != null) {
      namesVersions = true;
    }
  }

  private PutObjectResponse upload(PutObjectRequest put, byte[] content) throws IOException {
    try {
      return StallWatch.run(
          longestStall, onProgress -> client.putObject(put, bodyOf(content, onProgress)));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }

  private static RequestBody bodyOf(byte[] content, Runnable onProgress) {
    return RequestBody.fromContentProvider(
        () ->
            new ByteArrayInputStream(content) {
              @Override
              public synchronized int read(byte[] into, int offset, int length) {
                onProgress.run();
                return super.read(into, offset, length);
              }
            },
        content.length,
        "application/octet-stream");
  }

  /** A bucket with Object Lock refuses a put that has no checksum. */
  private PutObjectRequest.Builder putOf(String name, byte[] content) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(prefix + name)
        .contentMD5(Md5Utils.md5AsBase64(content));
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
      S3Retries.sleep(PAUSE);
    }
    return false;
  }

  private List<String> list(String start) throws IOException {
    return retries
        .run(
            "list the bucket",
            () -> client.listObjectsV2(it -> it.bucket(bucket).prefix(prefix + start)))
        .contents()
        .stream()
        .map(object -> object.key().substring(prefix.length()))
        .toList();
  }

  /** Where the store knows the condition, it keeps the file safe even if a claim was deleted. */
  private boolean put(String name, byte[] content) throws IOException {
    if (!retries.run("write " + name, () -> putIfAbsent(name, content))) {
      write(name, content);
    }
    // A put whose answer was lost is repeated, and that fails on this very file.
    Optional<byte[]> stored = read(name);
    return Arrays.equals(
        stored.orElseThrow(() -> new IOException(name + " cannot be read back")), content);
  }

  /** Returns whether the store knows the condition. */
  private boolean putIfAbsent(String name, byte[] content) throws IOException {
    try {
      upload(putOf(name, content).ifNoneMatch("*").build(), content);
      return true;
    } catch (S3Exception e) {
      if (!isNotImplemented(e) && e.statusCode() != PRECONDITION_FAILED) {
        throw e;
      }
      return e.statusCode() == PRECONDITION_FAILED;
    }
  }

  /** Some stores give this code with the status 400. */
  private static boolean isNotImplemented(S3Exception e) {
    return e.statusCode() == NOT_IMPLEMENTED || hasCode(e, "NotImplemented");
  }

  private static boolean hasCode(S3Exception e, String code) {
    return e.awsErrorDetails() != null && code.equals(e.awsErrorDetails().errorCode());
  }

  @Override
  public Optional<byte[]> read(String name) throws IOException {
    return retries.run("read " + name, () -> download(name, /* range= */ null));
  }

  @Override
  public Optional<byte[]> read(String name, int offset, int length) throws IOException {
    String range = "bytes=%d-%d".formatted(offset, offset + length - 1L);
    return retries.run("read " + name, () -> download(name, range));
  }

  @Override
  public List<Listed> list(String folder, String after, int most) throws IOException {
    List<Listed> found = new ArrayList<>();
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder().bucket(bucket).prefix(prefix + folder);
    request.startAfter(after.isEmpty() ? null : prefix + after);
    request.maxKeys(most);
    while (true) {
      ListObjectsV2Request next = request.build();
      ListObjectsV2Response page = retries.run("list the bucket", () -> client.listObjectsV2(next));
      // Some stores list folders too, and some ignore where the listing was to begin.
      page.contents().stream()
          .map(it -> new Listed(it.key().substring(prefix.length()), it.size()))
          .filter(it -> !it.name().endsWith("/") && compareKeys(it.name(), after) > 0)
          .limit(most - found.size())
          .forEach(found::add);
      String token = page.nextContinuationToken();
      if (found.size() >= most || !Boolean.TRUE.equals(page.isTruncated())) {
        return found;
      } else if (token == null || token.equals(next.continuationToken())) {
        throw new IOException(
            "cannot list the bucket: the store does not continue a listing (ListObjectsV2)");
      }
      // Some stores refuse a request that has both.
      request.startAfter(null).continuationToken(token).maxKeys(MOST_LISTED);
    }
  }

  private Optional<byte[]> download(String name, String range) throws IOException {
    try (var in = client.getObject(it -> it.bucket(bucket).key(prefix + name).range(range))) {
      byte[] content = in.readNBytes(MOST_FILE_BYTES);
      // A connection that closes early can look like the end of the file.
      Long announced = in.response().contentLength();
      if (announced != null && content.length < Math.min(announced, MOST_FILE_BYTES)) {
        throw new EOFException(
            "the download ended after %d of %d bytes".formatted(content.length, announced));
      }
      return Optional.of(content);
    } catch (NoSuchKeyException e) {
      return Optional.empty();
    } catch (S3Exception e) {
      if (range != null && e.statusCode() == BEYOND_THE_END) {
        return Optional.of(new byte[0]);
      }
      throw e;
    }
  }

  @Override
  public void delete(String name) throws IOException {
    retries.run("delete " + name, () -> deleteIfThere(prefix + name, /* version= */ null));
  }

  /** Amazon's store does not say whether there was such a file, and some others answer 404. */
  private boolean deleteIfThere(String key, String version) {
    try {
      client.deleteObject(it -> it.bucket(bucket).key(key).versionId(version));
      return true;
    } catch (S3Exception e) {
      if (e.statusCode() != NOT_FOUND || hasCode(e, "NoSuchBucket")) {
        throw e;
      }
      return false;
    }
  }

  /** The markers of deleted files stay, since they hold nothing. */
  @Override
  public void deleteEarlierVersions(String folder) throws IOException {
    ListObjectVersionsRequest.Builder request =
        ListObjectVersionsRequest.builder().bucket(bucket).prefix(prefix + folder);
    while (true) {
      ListObjectVersionsRequest next = request.build();
      ListObjectVersionsResponse page =
          retries.run(
              "list the versions that bucket " + bucket + " keeps", () -> listVersions(next));
      for (ObjectVersion each : page.versions()) {
        if (Boolean.FALSE.equals(each.isLatest())) {
          retries.run(
              "delete an earlier version that bucket " + bucket + " keeps",
              () -> deleteIfThere(each.key(), each.versionId()));
        }
      }
      // A store that lacks this listing may answer with an ordinary one, which has no such marker.
      if (!Boolean.TRUE.equals(page.isTruncated()) || page.nextKeyMarker() == null) {
        return;
      }
      request.keyMarker(page.nextKeyMarker()).versionIdMarker(page.nextVersionIdMarker());
    }
  }

  /**
   * A bucket that has never kept versions needs no right to this listing. A store that lacks it
   * offers no earlier versions, even if it names each file's.
   */
  private ListObjectVersionsResponse listVersions(ListObjectVersionsRequest request) {
    try {
      return client.listObjectVersions(request);
    } catch (S3Exception e) {
      if (!isNotImplemented(e) && (namesVersions || !REFUSALS.contains(e.statusCode()))) {
        throw e;
      }
      return ListObjectVersionsResponse.builder().build();
    }
  }

  /** A store sorts its keys by their bytes. */
  private static int compareKeys(String one, String other) {
    return Arrays.compareUnsigned(one.getBytes(UTF_8), other.getBytes(UTF_8));
  }

  @Override
  public void close() {
    client.close();
  }
}
