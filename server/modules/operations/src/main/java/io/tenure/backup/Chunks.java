package io.tenure.backup;

import io.tenure.backup.storage.BackupStorage;
import io.tenure.store.shard.ledger.ObjectImporter;
import io.tenure.wire.ExportPage;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** The files that hold a backup's rows. */
public final class Chunks {
  /** A file ends with the first page that takes it to this size, before compression. */
  static final int CHUNK_BYTES = 4 << 20;

  private static final int BUFFER_BYTES = 64 << 10;
  private static final int SAMPLE_BYTES = 32 << 10;
  private static final int SAMPLE_EVERY_BYTES = 1 << 20;

  /** Below this, the samples would cost much of what they could save. */
  private static final int LEAST_SAMPLED_BYTES = 512 << 10;

  /** The default level would set the pace of a backup: see journal/pipelined-transfer.md. */
  private static final class FastGzip extends GZIPOutputStream {
    FastGzip(OutputStream file, int strategy) throws IOException {
      super(file, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
      def.setStrategy(strategy);
    }
  }

  private Chunks() {}

  public static byte[] compress(byte[] page) {
    return gzip(
        page, page.length < LEAST_SAMPLED_BYTES ? Deflater.DEFAULT_STRATEGY : strategyFor(page));
  }

  /** The reverse of {@link #compress}. */
  public static byte[] expand(byte[] file) throws IOException {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(file), BUFFER_BYTES)) {
      return in.readNBytes(2 * BackupStorage.MOST_FILE_BYTES);
    }
  }

  private static byte[] gzip(byte[] page, int strategy) {
    var file = new ByteArrayOutputStream();
    try (OutputStream out = new FastGzip(file, strategy)) {
      out.write(page);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return file.toByteArray();
  }

  /**
   * The search for repeats is slowest in just the data that has none, such as encrypted or
   * compressed values. So it is left out if it saves less than a tenth on samples of the page.
   */
  private static int strategyFor(byte[] page) {
    var samples = new ByteArrayOutputStream();
    for (int at = 0; at < page.length; at += SAMPLE_EVERY_BYTES) {
      samples.write(page, at, Math.min(SAMPLE_BYTES, page.length - at));
    }
    long withRepeats = gzip(samples.toByteArray(), Deflater.DEFAULT_STRATEGY).length;
    long without = gzip(samples.toByteArray(), Deflater.HUFFMAN_ONLY).length;
    return 10 * withRepeats > 9 * without ? Deflater.HUFFMAN_ONLY : Deflater.DEFAULT_STRATEGY;
  }

  public static Manifest.Chunk describe(int number, byte[] file) {
    return new Manifest.Chunk(number, file.length, sha256(file));
  }

  /** Returns only a page that is as the manifest describes it, and that a shard would take. */
  public static ExportPage decode(String name, byte[] file, Manifest.Chunk expected)
      throws BackupException {
    if (file.length != expected.bytes()) {
      throw BackupException.damaged(
          name, "has %d bytes instead of %d".formatted(file.length, expected.bytes()));
    }
    if (!sha256(file).equals(expected.sha256())) {
      throw BackupException.damaged(name, "does not match its checksum");
    }
    ExportPage page;
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(file), BUFFER_BYTES)) {
      page = ExportPage.parseFrom(in.readNBytes(BackupStorage.MOST_FILE_BYTES));
      if (in.read() >= 0) {
        throw BackupException.damaged(name, "is too large");
      }
    } catch (IOException e) {
      throw BackupException.damaged(name, "is unreadable");
    }
    Optional<String> objection =
        page.getUnknownFields().asMap().isEmpty()
            ? ObjectImporter.objectionTo(page)
            : Optional.of("it has data that this build does not know");
    if (objection.isPresent()) {
      throw new BackupException(
          "%s cannot be restored: %s. It may come from a later version of Tenure"
              .formatted(name, objection.get()));
    }
    return page;
  }

  static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JVM has SHA-256", e);
    }
  }
}
