package io.tenure.backup.storage;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.util.Arrays;
import java.util.Optional;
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

  /** The first look is for stores that ignore the condition or lack it, and is all they offer. */
  @Override
  public boolean create(String name, byte[] content) throws IOException {
    if (read(name).isPresent()) {
      return false;
    }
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
