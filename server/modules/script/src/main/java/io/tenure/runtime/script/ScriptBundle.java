package io.tenure.runtime.script;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Environment;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.ScriptCode;
import io.tenure.runtime.shapes.DeclaredMigration;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.runtime.sql.TypeSql;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * The types of one built TypeScript project. That is a zip file, and so is stored, signed and
 * deployed as a jar is, alone or together with jars. Any thread may use this.
 */
public final class ScriptBundle implements ScriptCode {
  private static final String MANIFEST = "META-INF/tenure/objects.json";
  private static final String CODE = "META-INF/tenure/objects.js";

  /** Clusters store bundles, so every later release must go on speaking this version. */
  private static final int PROTOCOL = 1;

  private final Path file;
  private final ByteString code;
  private final JsonNode manifest;
  private final NodeProgram program;
  private final Workers workers;

  /** Those that wait to be given kept instances. */
  private final Workers futureKeepers;

  private final EffectWorkers effects;
  private final Map<String, ScriptType> types = new TreeMap<>();

  private ScriptBundle(Path file, JsonNode manifest, ByteString code, Environment environment) {
    if (manifest.path("protocol").asInt(0) != PROTOCOL) {
      throw new ApplicationException(file + " was built for a later release of Tenure");
    }
    var sql = new TypeSql(file.toString(), manifest.path("usesSql").asBoolean(false));
    this.program = NodeProgram.find(code);
    this.file = file;
    this.code = code;
    this.manifest = manifest;
    this.workers = new Workers(program);
    this.futureKeepers = new Workers(program.forKeptInstances());
    var keepers = new Keepers(futureKeepers);
    this.effects = new EffectWorkers(program, environment);
    List<Place> places = ShapeBytes.placesIn(manifest.path("places"));
    for (var type : manifest.path("types").properties()) {
      types.put(
          type.getKey(),
          new ScriptType(
              type.getKey(),
              type.getValue(),
              manifest.path("definitions"),
              manifest.has("places")
                  ? Optional.of(placesOf(type.getKey(), places))
                  : Optional.empty(),
              environment,
              sql,
              workers,
              keepers,
              effects));
    }
  }

  /** Any type may start the bundle's effects. */
  private static List<Place> placesOf(String type, List<Place> all) {
    return all.stream().filter(it -> it.type().equals(type) || it.type().isEmpty()).toList();
  }

  /**
   * Empty if the file is an ordinary jar. No process is left running until {@link #start}.
   *
   * @throws ApplicationException if it cannot be served
   */
  public static Optional<ScriptBundle> open(Path file, Environment environment) {
    try (var zip = new ZipFile(file.toFile())) {
      ZipEntry manifest = zip.getEntry(MANIFEST);
      ZipEntry code = zip.getEntry(CODE);
      if (manifest == null || code == null) {
        return Optional.empty();
      }
      return Optional.of(
          new ScriptBundle(
              file,
              JsonMapping.VALUES.readTree(zip.getInputStream(manifest)),
              ByteString.readFrom(zip.getInputStream(code)),
              environment));
    } catch (IOException | JacksonException e) {
      throw new ApplicationException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public ScriptBundle copyFor(Environment environment) {
    return new ScriptBundle(file, manifest, code, environment);
  }

  @Override
  public void setSiblings(Map<String, Class<?>> javaTypes, Map<String, ObjectType> scriptTypes) {
    // A worker checks what it sends to the types of its own bundle.
    Map<String, ObjectType> others = new HashMap<>(scriptTypes);
    others.keySet().removeAll(types.keySet());
    types.values().forEach(type -> type.setSiblings(javaTypes, scriptTypes.keySet(), others));
  }

  @Override
  public List<DeclaredMigration> migrations() {
    return manifest.path("usesSql").asBoolean(false)
        ? MigrationSurvey.of(types.values(), program)
        : List.of();
  }

  @Override
  public void start() {
    workers.startFirst();
    if (types.values().stream().anyMatch(type -> type.instanceLife().isKept())) {
      futureKeepers.startFirst();
    }
  }

  @Override
  public void retire() {
    workers.retire();
    futureKeepers.retire();
    effects.retire();
  }

  @Override
  public Map<String, ObjectType> types() {
    return Collections.unmodifiableMap(types);
  }

  @Override
  public JsonNode manifest() {
    return manifest;
  }
}
