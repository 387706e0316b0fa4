package io.tenure.code.local;

import com.google.protobuf.ByteString;
import io.tenure.code.Bundles;
import io.tenure.runtime.Application;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.wire.SqlMigration;
import io.tenure.wire.SqlMigrationRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers on a host's disk which shapes the registry has accepted from it. So a host that
 * restarts with the same code need not wait for the registry. One thread at a time may use it.
 */
final class AdmittedShapes {
  private static final Logger log = LoggerFactory.getLogger(AdmittedShapes.class);

  private final Path file;
  private final Map<Application, ByteString> shapes = new WeakHashMap<>();
  private final Map<Application, List<SqlMigration>> migrations = new WeakHashMap<>();
  private List<String> digests;

  AdmittedShapes(Path file) {
    this.file = file;
    try {
      digests = Files.readAllLines(file);
    } catch (IOException _) {
      // The registry is then asked again.
      digests = List.of();
    }
  }

  ByteString shapesOf(Application application) {
    return shapes.computeIfAbsent(application, it -> ShapeBytes.of(it.places()));
  }

  List<SqlMigration> migrationsOf(Application application) {
    return migrations.computeIfAbsent(
        application, it -> it.migrations().stream().map(AdmittedShapes::onWire).toList());
  }

  private static SqlMigration onWire(DeclaredMigration migration) {
    return SqlMigration.newBuilder()
        .setType(migration.type())
        .setVersion(migration.version())
        .setChecksum(migration.checksum())
        .setIsReplacement(migration.isReplacement())
        .setUnknownName(migration.unknownName())
        .build();
  }

  boolean includes(Application application) {
    return contentOf(application).isEmpty() || digests.contains(digestOf(application));
  }

  void replaceWith(List<Application> admitted) {
    List<String> next = admitted.stream().map(this::digestOf).toList();
    if (next.equals(digests)) {
      return;
    }
    digests = next;
    try {
      Files.write(file, next);
    } catch (IOException e) {
      log.warn("Cannot note that the code's shapes are recorded: {}", e.toString());
    }
  }

  private String digestOf(Application application) {
    return HexFormat.of().formatHex(Bundles.sha256(contentOf(application)).toByteArray());
  }

  private ByteString contentOf(Application application) {
    var declared = SqlMigrationRecord.newBuilder().addAllMigrations(migrationsOf(application));
    return shapesOf(application).concat(declared.build().toByteString());
  }
}
