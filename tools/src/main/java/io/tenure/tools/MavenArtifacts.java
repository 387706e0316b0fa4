package io.tenure.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The artifacts that an application is built against, as a checkout or a release archive has them.
 * They can be written out as a Maven repository, for the archive or for a new project.
 */
final class MavenArtifacts {
  private record Module(String artifact, String folder) {}

  private static final List<Module> MODULES =
      List.of(
          new Module("tenure-api", "api"),
          new Module("tenure-client", "clients/java"),
          new Module("tenure-junit", "junit"));

  private static final String POM = ".pom";
  private static final String JAR = ".jar";
  private static final String SOURCES = "-sources.jar";
  private static final String JAVADOC = "-javadoc.jar";

  /** An optional dependency is one that the build has bundled into the artifact's own jar. */
  private static final Pattern BUNDLED =
      Pattern.compile(
          "(?s)\\s*<dependency>(?:[^<]++|<(?!/dependency>|optional>))*+<optional>true.*?</dependency>");

  private final Path root;
  private final boolean isRelease;
  private final String version;

  MavenArtifacts(Path root) {
    this.root = root;
    this.isRelease = Files.exists(root.resolve("RELEASE"));
    this.version = MavenArtifacts.class.getPackage().getImplementationVersion();
  }

  /** The release's number, which the archive's repository uses. */
  String version() {
    return version;
  }

  /**
   * The version under which a new project gets the artifacts. Maven fetches a version once, and
   * then trusts its cache for good. A checkout changes while its number stays, so its artifacts are
   * named by their content too. So are an archive's, if the cache has others under its number.
   */
  String versionForProject(Path cache) throws IOException {
    MessageDigest content = sha1();
    boolean isNumberEnough = isRelease;
    for (Module module : MODULES) {
      for (String kind : List.of(POM, JAR)) {
        Path ours = source(module, kind);
        Path cached = inRepository(cache, module, version, kind);
        isNumberEnough &= Files.notExists(cached) || Files.mismatch(ours, cached) < 0;
        content.update(Files.readAllBytes(ours));
      }
    }
    return isNumberEnough
        ? version
        : version + "-" + HexFormat.of().formatHex(content.digest(), 0, 6);
  }

  /** The version of Jackson that hosts share with applications. */
  String jacksonVersion() throws IOException {
    return Pattern.compile("jackson-databind</artifactId>\\s*<version>([^<]+)")
        .matcher(Files.readString(source(MODULES.getFirst(), POM)))
        .results()
        .findFirst()
        .orElseThrow()
        .group(1);
  }

  /** Writes poms, jars and sources, and from an archive the Javadoc too. */
  void writeTo(Path repository, String asVersion) throws IOException {
    write(repository, asVersion, POM, JAR, SOURCES);
    if (isRelease) {
      writeJavadocTo(repository, asVersion);
    }
  }

  /** In a checkout, only {@code deploy/release} builds the Javadoc. */
  void writeJavadocTo(Path repository, String asVersion) throws IOException {
    write(repository, asVersion, JAVADOC);
  }

  private void write(Path repository, String asVersion, String... kinds) throws IOException {
    for (Module module : MODULES) {
      for (String kind : kinds) {
        byte[] content =
            kind.equals(POM) ? pomOf(module, asVersion) : Files.readAllBytes(source(module, kind));
        Path file = inRepository(repository, module, asVersion, kind);
        Files.createDirectories(file.getParent());
        Files.write(file, content);
        Files.writeString(
            Path.of(file + ".sha1"), HexFormat.of().formatHex(sha1().digest(content)));
      }
    }
  }

  private byte[] pomOf(Module module, String asVersion) throws IOException {
    return BUNDLED
        .matcher(Files.readString(source(module, POM)))
        .replaceAll("")
        .replaceAll("(tenure-\\w+</artifactId>\\s*<version)>[^<]+", "$1>" + asVersion)
        .getBytes(UTF_8);
  }

  private Path source(Module module, String kind) {
    if (isRelease) {
      return inRepository(root.resolve("maven"), module, version, kind);
    }
    Path target = root.resolve(module.folder).resolve("target");
    Path bundled = target.resolve(module.artifact + "-bundled" + kind);
    return Files.exists(bundled) ? bundled : target.resolve(module.artifact + kind);
  }

  private static Path inRepository(Path repository, Module module, String version, String kind) {
    return repository
        .resolve("io/tenure", module.artifact, version)
        .resolve(module.artifact + "-" + version + kind);
  }

  /** Maven's own checksum. */
  private static MessageDigest sha1() {
    try {
      return MessageDigest.getInstance("SHA-1");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
