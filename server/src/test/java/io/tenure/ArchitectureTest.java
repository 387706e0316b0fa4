package io.tenure;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which package may know of which. Roles meet only through the messages in {@code wire}. */
class ArchitectureTest {
  private static final JavaClasses SERVER = new ClassFileImporter().importPath("target/classes");

  /** Only {@code node}, which wires the rest together, may use anything. */
  private static final Map<String, String> MAY_USE =
      Map.ofEntries(
          Map.entry("api.spi", ""),
          Map.entry("wire", ""),
          Map.entry("legacy", "wire"),
          Map.entry("payload", ""),
          Map.entry("loop", ""),
          Map.entry("stalls", "loop"),
          Map.entry("kv", ""),
          Map.entry("security", "wire kv api.spi"),
          Map.entry("dev", "admin security wire code code.command code.local"),
          Map.entry("net", "wire loop flow security"),
          Map.entry("group", "wire loop kv"),
          Map.entry("telemetry", "wire"),
          Map.entry("cluster", "wire loop telemetry"),
          Map.entry("flow", "wire cluster"),
          Map.entry(
              "runtime", "api api.spi loop flow payload telemetry runtime.sandbox runtime.alarms"),
          Map.entry("runtime.alarms", "runtime"),
          Map.entry("runtime.sandbox", "api runtime"),
          Map.entry("raft", "wire loop flow kv group"),
          Map.entry("store.export", "wire loop kv group"),
          Map.entry("store.trial", "wire loop kv group"),
          Map.entry("store.directory", "wire loop kv group store.export store.trial"),
          Map.entry("store.shard", "wire loop kv group store.export store.trial legacy"),
          Map.entry("coordinator", "wire loop kv group cluster"),
          Map.entry(
              "host",
              "wire loop cluster flow payload runtime runtime.alarms api api.spi telemetry legacy"),
          Map.entry("gateway", "wire loop cluster flow"),
          Map.entry("edge", "wire loop cluster flow gateway telemetry"),
          Map.entry("admin", "wire loop cluster security runtime telemetry api.spi"),
          Map.entry("code", "wire loop cluster host runtime security"),
          Map.entry("code.local", "wire code host runtime"),
          Map.entry("code.command", "wire admin code code.local runtime security yjs"),
          Map.entry("backup", "wire cluster admin security kv store.shard runtime.alarms legacy"),
          Map.entry("yjs", "api api.spi runtime runtime.sandbox wire"),
          Map.entry("edge.metering", "flow net loop"),
          Map.entry("edge.yjs", "yjs edge edge.http edge.metering wire payload"),
          Map.entry(
              "edge.http",
              "yjs code edge edge.metering flow net loop admin security wire payload telemetry api.spi"));

  private static final String[] PROTOCOL_LOGIC = {
    "io.tenure.group",
    "io.tenure.cluster",
    "io.tenure.code",
    "io.tenure.flow",
    "io.tenure.gateway",
    "io.tenure.raft.core",
    "io.tenure.yjs",
    "io.tenure.store.directory",
    "io.tenure.store.export",
    "io.tenure.store.shard",
    "io.tenure.store.trial",
    "io.tenure.coordinator..",
    "io.tenure.host..",
    "io.tenure.edge",
    "io.tenure.edge.admission",
    "io.tenure.edge.rooms",
    "io.tenure.edge.routing"
  };

  @Test
  void everyDependency_isOneThatIsListed() {
    for (JavaClass source : SERVER) {
      String from = partOf(source);
      if (!from.equals("node")) {
        assertThat(MAY_USE).containsKey(from);
        assertThat(source.getDirectDependenciesFromSelf())
            .filteredOn(use -> use.getTargetClass().getPackageName().startsWith("io.tenure."))
            .map(use -> partOf(use.getTargetClass()))
            .as("what %s uses", source.getName())
            .isSubsetOf(List.of((from + " " + MAY_USE.get(from)).split(" ", -1)));
      }
    }
  }

  @Test
  void topLevelPackages_formNoCycle() {
    slices().matching("io.tenure.(*)..").should().beFreeOfCycles().check(SERVER);
  }

  @Test
  void hostsPackages_formNoCycle() {
    JavaClasses host = SERVER.that(JavaClass.Predicates.resideInAPackage("io.tenure.host.."));
    slices().matching("io.tenure.(**)").should().beFreeOfCycles().check(host);
  }

  @Test
  void eachLibrary_staysBehindItsPackage() {
    confine("org.bouncycastle..", "io.tenure.security..");
    confine("software.amazon..", "io.tenure.backup.storage");
    confine("com.nimbusds..", "io.tenure.security.tokens");
    confine("io.opentelemetry.sdk..", "io.tenure.telemetry");
    confine("org.rocksdb..", "io.tenure.kv", "io.tenure.raft..");
    confine(
        "io.netty..",
        "io.tenure.net",
        "io.tenure.edge.http",
        "io.tenure.edge.metering",
        "io.tenure.edge.yjs",
        "io.tenure.node");
  }

  @Test
  void protocolLogic_hasNoClockChanceThreadOrFileOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_LOGIC)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\.time\\.(Clock|Instant)|java\\.util\\..*Random"
                + "|java\\.net\\..*|java\\.nio\\.(file|channels)\\..*")
        .orShould()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "it is any member of System but arraycopy",
                access ->
                    access.getTargetOwner().isEquivalentTo(System.class)
                        && !access.getName().equals("arraycopy")))
        .check(SERVER);
  }

  private static void confine(String library, String... packages) {
    noClasses()
        .that()
        .resideOutsideOfPackages(packages)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(library)
        .check(SERVER);
  }

  /** A subpackage counts as part of its parent, unless it is listed by itself. */
  private static String partOf(JavaClass type) {
    String name = type.getPackageName().substring("io.tenure.".length());
    return MAY_USE.containsKey(name) ? name : name.split("\\.", -1)[0];
  }
}
