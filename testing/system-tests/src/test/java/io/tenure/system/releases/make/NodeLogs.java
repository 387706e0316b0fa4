package io.tenure.system.releases.make;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * From a618a64b on, a node writes the entries of all its replicas to one short log, and to their
 * own files only later. Each record there begins with the tag that its replica's folder names.
 */
final class NodeLogs {
  private static final String TAG = "node-log-tag-";
  private static final int NODE_HEADER_BYTES = 24;
  private static final int HEADER_BYTES = NODE_HEADER_BYTES + 2 * Integer.BYTES;

  private NodeLogs() {}

  /** The bodies of each shard's records, in no order. */
  static Map<String, List<ByteString>> in(Path groups, List<String> shards) throws IOException {
    Map<String, List<ByteString>> byShard = new HashMap<>();
    Map<Long, List<ByteString>> byTag = new HashMap<>();
    for (String shard : shards) {
      byShard.put(shard, new ArrayList<>());
      for (Path file : filesIn(groups.resolve(shard))) {
        String name = file.getFileName().toString();
        if (name.startsWith(TAG)) {
          byTag.put(
              HexFormat.fromHexDigitsToLong(name.substring(TAG.length())), byShard.get(shard));
        }
      }
    }
    for (Path file : byTag.isEmpty() ? List.<Path>of() : filesIn(groups.resolve("node-log"))) {
      ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
      for (int at = 0; at + HEADER_BYTES <= bytes.limit(); at += Long.BYTES) {
        List<ByteString> its = bytes.getLong(at) < 0 ? byTag.get(bytes.getLong(at)) : null;
        if (its != null) {
          addIfWhole(bytes, at, its);
        }
      }
    }
    return byShard;
  }

  private static void addIfWhole(ByteBuffer bytes, int at, List<ByteString> bodies) {
    int length = bytes.getInt(at + NODE_HEADER_BYTES);
    if (length > 0 && length <= bytes.limit() - at - HEADER_BYTES) {
      var checksum = new CRC32C();
      checksum.update(bytes.slice(at + HEADER_BYTES, length));
      if ((int) checksum.getValue() == bytes.getInt(at + NODE_HEADER_BYTES + Integer.BYTES)) {
        bodies.add(ByteString.copyFrom(bytes.slice(at + HEADER_BYTES, length)));
      }
    }
  }

  private static List<Path> filesIn(Path folder) throws IOException {
    try (var files = Files.list(folder)) {
      return files.toList();
    }
  }
}
