package io.tenure.backup.storage;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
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

/** A backup under a prefix in a bucket. The SDK finds the credentials, and retries failures. */
public final class S3Storage implements BackupStorage {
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
