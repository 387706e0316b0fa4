package io.tenure.store.directory;

import com.google.protobuf.ByteString;
import io.tenure.kv.Snapshot;
import io.tenure.store.export.Exporter;
import io.tenure.wire.ExportPage;
import io.tenure.wire.ReadSnapshot;
import java.nio.ByteBuffer;
import java.util.Optional;

/** Reads the homes out of a partition's snapshot. */
final class HomeExporter {
  private HomeExporter() {}

  static Optional<ExportPage> read(Snapshot snapshot, ReadSnapshot wanted) {
    ExportPage.Builder page = ExportPage.newBuilder();
    return Exporter.fill(
        page,
        snapshot,
        wanted,
        (key, shard) -> {
          if (key[0] != 'h') {
            throw new Exporter.UnknownRowException(key);
          }
          page.addHomesBuilder()
              .setObjectBytes(ByteString.copyFrom(key, 1, key.length - 1))
              .setShard(ByteBuffer.wrap(shard).getInt());
        });
  }
}
