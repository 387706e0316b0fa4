package io.tenure.code.local;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.code.CodeLoader;
import io.tenure.code.CodeRefused;
import io.tenure.wire.Bundle;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A host's copies of bundles, each in a folder that is named by its SHA-256. They only save a
 * download after a restart: a copy is checked before every use, and fetched again if it differs.
 */
final class BundleFiles {
  private static final int PIECES_AT_ONCE = 8;

  private final Path top;

  BundleFiles(Path top) {
    this.top = top;
  }

  /** The file has the bundle's hash. Others may be unpacked beside it. */
  Path fetch(Bundle bundle, CodeLoader.Pieces pieces) throws IOException {
    Path file = Files.createDirectories(folderOf(bundle)).resolve("bundle");
    if (Files.exists(file) && hashOf(file).equals(bundle.getSha256())) {
      return file;
    }
    Files.deleteIfExists(file);
    try (OutputStream out = Files.newOutputStream(file)) {
      var coming = new ArrayDeque<CompletableFuture<ByteString>>();
      int next = 0;
      while (next < bundle.getPiecesCount() || !coming.isEmpty()) {
        while (next < bundle.getPiecesCount() && coming.size() < PIECES_AT_ONCE) {
          coming.add(pieces.fetch(bundle, next++));
        }
        coming.remove().join().writeTo(out);
      }
    }
    if (!hashOf(file).equals(bundle.getSha256())) {
      Files.delete(file);
      throw new CodeRefused(
          "what the registry sent does not have the SHA-256 that the deployer signed");
    }
    return file;
  }

  /** A version that still runs has its files open, and does not need their names. */
  void keepOnly(Collection<Bundle> bundles) throws IOException {
    if (Files.notExists(top)) {
      return;
    }
    List<Path> kept = bundles.stream().map(this::folderOf).toList();
    try (Stream<Path> all = Files.walk(top)) {
      for (Path each : all.sorted(Comparator.reverseOrder()).toList()) {
        if (!each.equals(top) && kept.stream().noneMatch(each::startsWith)) {
          Files.delete(each);
        }
      }
    }
  }

  Path folderOf(Bundle bundle) {
    return top.resolve(HexFormat.of().formatHex(bundle.getSha256().toByteArray()));
  }

  private static ByteString hashOf(Path file) throws IOException {
    MessageDigest digest = Bundles.newDigest();
    Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return ByteString.copyFrom(digest.digest());
  }
}
