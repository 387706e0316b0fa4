package io.tenure.system.apps;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.Clusters;
import io.tenure.system.DeadLinks;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Client;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Uses the release archive as a team would that has no checkout: makes a project, adds real
 * libraries to it, runs and reloads it, and calls it with both clients.
 */
@Order(2)
class ReleaseArchiveTest {
  private static final String WHAT_THE_LIBRARIES_GIVE =
      """
      bouncy castle: 1.8 true
      caffeine: 2
      gson: 1
      hikari: H2
      hsqldb: 2.7.4
      jackson 2: [1]
      kotlin: 2.2.0 abab
      log4j: Probe 2.24.3
      logback: ch.qos.logback.classic.Logger
      netty: 7 4.1.122.Final
      okhttp: UTF-8
      protobuf: seconds: 3 4
      services: [org.h2.Driver, org.hsqldb.jdbc.JDBCDriver]
      yaml: {"a":1}\
      """;

  private final List<Path> links = new ArrayList<>();
  @TempDir private Path temporary;
  private Path home;
  private Terminals terminals;
  private String version;
  private Client edge;

  @Test
  void itIsUnpackedElsewhere_itsProjectsLibrariesAndClientsWork() throws IOException {
    NodeJs.requireTool("Node with npm", "command -v npm");
    home = Files.createDirectory(temporary.resolve("my files"));
    try (Ports ports = Ports.reserve();
        var opened = new Terminals(Clusters.emptyFolder("release"))) {
      terminals = opened;
      edge = new Client(URI.create("http://127.0.0.1:" + ports.first()));
      packAndUnpack();
      makeProjectWithLibraries();
      runAndReload();
      callWithTheJavaClient();
      callWithTheNpmPackage();
      makeProjectWhileTheCacheHasAnotherBuild();
    } finally {
      // JUnit would warn about each link that it has to delete.
      links.forEach(link -> link.toFile().delete());
    }
  }

  private void packAndUnpack() throws IOException {
    Path release = Files.createDirectory(home.resolve("tenure"));
    run(
        "archive=$(./tenure release)\ntar -xzf \"$archive\" --strip-components=1 -C '%s'"
            .formatted(release));
    terminals.prepare("cd '" + home + "'");
    terminals.prepare("export JAVA_HOME='" + System.getProperty("java.home") + "'");
    version = Files.readString(release.resolve("RELEASE")).strip();

    terminals.run("tenure/tenure --version", List.of("tenure " + version));
    assertThat(DeadLinks.under(release)).isEmpty();
    assertThat(release.resolve("journal")).doesNotExist();
    assertThat(release.resolve("examples/drizzle/src/storage.ts")).exists();
    assertThat(release.resolve("examples/tldraw/src/index.ts")).exists();
    runEveryCommandOfTheHelp();
    for (String type :
        List.of("api/DurableObject", "client/TenureClient", "junit/TenureExtension")) {
      String artifact = "tenure-" + type.substring(0, type.indexOf('/'));
      String list =
          "\"$JAVA_HOME/bin/jar\" -tf tenure/maven/io/tenure/%1$s/%2$s/%1$s-%2$s"
              .formatted(artifact, version);
      terminals.run(list + "-sources.jar", List.of("io/tenure/" + type + ".java"));
      terminals.run(list + "-javadoc.jar", List.of("io/tenure/" + type + ".html"));
    }
    String extension = "maven/io/tenure/tenure-junit/%1$s/tenure-junit-%1$s.jar".formatted(version);
    try (var jar = new ZipFile(release.resolve(extension).toFile())) {
      assertThat(
              jar.stream()
                  .map(ZipEntry::getName)
                  .filter(name -> name.endsWith(".class") && !name.contains("io/tenure/")))
          .as("classes that could displace an application's; relocate them in junit/pom.xml")
          .isEmpty();
    }
  }

  private void runEveryCommandOfTheHelp() {
    run(
        """
        commands=$(tenure/tenure help | awk '/^  [a-z]/ { print $1 }')
        grep -qx node <<<"$commands"
        for command in $commands; do tenure/tenure "$command" --help; done
        """);
  }

  private void makeProjectWithLibraries() throws IOException {
    useCacheWithoutTenure();
    run(newProject("shop"));
    Path pom = home.resolve("shop/pom.xml");
    assertThat(pom).content().contains("<tenure.version>" + version + "<");
    String libraries =
        resource("libraries.txt")
            .replaceAll(
                "(.*):(.*):(.*)",
                "<dependency><groupId>$1</groupId><artifactId>$2</artifactId><version>$3</version></dependency>");
    Files.writeString(pom, Files.readString(pom).replaceFirst("</dependencies>", libraries + "$0"));
    Files.writeString(home.resolve("shop/src/main/java/Probe.java"), resource("Probe.java.txt"));

    terminals.run(
        maven("package"), List.of("…Tests run: 1, Failures: 0, Errors: 0…", "…BUILD SUCCESS"));
  }

  private void runAndReload() throws IOException {
    terminals.leaveRunning(
        "tenure/tenure dev --app shop/target/shop.jar --data data --port %d %s"
            .formatted(edge.url().getPort(), String.join(" ", Clusters.SMALL_JVMS)));
    terminals.await(List.of("Tenure is ready…"));
    probe("first");

    Files.writeString(
        home.resolve("shop/src/main/java/Probe.java"),
        resource("Probe.java.txt").replace("first build", "second build"));
    run(maven("package -DskipTests"));
    terminals.await(
        List.of("a-node-1 | Reloaded…", "b-node-1 | Reloaded…", "c-node-1 | Reloaded…"));
    probe("second");
  }

  /** Both objects are created through region a, whose only host therefore runs both builds. */
  private void probe(String build) {
    var probe = new Name("probe", build);
    edge.insist(probe.post("look", "{}").withKey("look"));
    Patience.await("the effect")
        .until(() -> !edge.insist(probe.get("found")).value().asString().isEmpty());

    assertThat(edge.insist(probe.get("found")).value().asString())
        .isEqualTo(build + " build\n" + WHAT_THE_LIBRARIES_GIVE);
    assertThat(home.resolve("data/a-node-1.log"))
        .content()
        .contains("Log4j logs the " + build, "Logback logs the " + build);
  }

  private void callWithTheJavaClient() throws IOException {
    Files.writeString(
        home.resolve("Add.java"),
        """
        import io.tenure.client.TenureClient;
        public interface Counter { long add(long by); }
        void main(String[] edges) {
          try (var tenure = TenureClient.of(edges[0])) {
            IO.println(tenure.object("counter", "java").as(Counter.class).add(2));
          }
        }
        """);
    String classPath = "-cp tenure/clients/java/target/tenure-client.jar:classes";
    run("\"$JAVA_HOME/bin/javac\" -parameters -d classes %s Add.java".formatted(classPath));
    terminals.run(
        "\"$JAVA_HOME/bin/java\" %s Add %s".formatted(classPath, edge.url()), List.of("2"));
  }

  private void callWithTheNpmPackage() throws IOException {
    Files.writeString(home.resolve("package.json"), "{\"type\": \"module\"}");
    Files.writeString(
        home.resolve("add.js"),
        """
        import { Tenure } from "tenure-client";
        const tenure = new Tenure({ edges: [process.argv[2]] });
        console.log(await tenure.object("counter", "npm").call("add", { by: 3 }));
        """);
    run(
        "npm install --prefer-offline --no-audit ./tenure/npm/tenure-client-%s.tgz"
            .formatted(version));
    terminals.run("node add.js " + edge.url(), List.of("3"));
  }

  private void makeProjectWhileTheCacheHasAnotherBuild() throws IOException {
    String cached =
        ".m2/repository/io/tenure/tenure-api/%1$s/tenure-api-%1$s.jar".formatted(version);
    assertThat(temporary.resolve(cached)).exists();
    Files.writeString(temporary.resolve(cached), "no project compiles against this");

    run(newProject("later"));
    run(maven("compile").replace("shop/", "later/"));
  }

  private String newProject(String name) {
    return "JDK_JAVA_OPTIONS='-Duser.home=%s' tenure/tenure new %s".formatted(temporary, name);
  }

  private String maven(String goals) {
    return "mvn --batch-mode --strict-checksums -f shop/pom.xml '-Dmaven.repo.local=%s' %s"
        .formatted(temporary.resolve(".m2/repository"), goals);
  }

  /**
   * A cache of links into the user's own. Libraries are not fetched again, and this build of Tenure
   * does not stay behind under the release's number.
   */
  private void useCacheWithoutTenure() throws IOException {
    Path own = Path.of(System.getProperty("user.home"), ".m2/repository");
    for (Path leftOut : List.of(own.resolve("io"), own.resolve("io/tenure"))) {
      try (Stream<Path> entries = Files.list(Files.createDirectories(leftOut.getParent()))) {
        for (Path entry : entries.filter(it -> !it.equals(leftOut)).toList()) {
          Path link = temporary.resolve(".m2/repository").resolve(own.relativize(entry));
          Files.createDirectories(link.getParent());
          links.add(Files.createSymbolicLink(link, entry));
        }
      }
    }
  }

  private void run(String command) {
    terminals.run(command, List.of());
  }

  private static String resource(String name) throws IOException {
    try (InputStream in = ReleaseArchiveTest.class.getResourceAsStream(name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
