package io.tenure;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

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
          Map.entry("wire", ""),
          Map.entry("loop", ""),
          Map.entry("kv", ""),
          Map.entry("dev", ""),
          Map.entry("net", "wire loop"),
          Map.entry("group", "wire loop kv"),
          Map.entry("cluster", "wire loop"),
          Map.entry("load", "wire cluster"),
          Map.entry("app", "api loop"),
          Map.entry("replication", "wire loop kv group"),
          Map.entry("directory", "wire loop kv group"),
          Map.entry("storage", "wire loop kv group"),
          Map.entry("coordinator", "wire loop kv group cluster"),
          Map.entry("host", "wire loop cluster load app"),
          Map.entry("edge", "wire loop cluster load"),
          Map.entry("admin", "wire loop cluster"),
          Map.entry("http", "edge net loop admin"));

  private static final String[] PROTOCOL_LOGIC = {
    "io.tenure.group",
    "io.tenure.cluster",
    "io.tenure.load",
    "io.tenure.directory",
    "io.tenure.storage",
    "io.tenure.coordinator",
    "io.tenure.host",
    "io.tenure.edge"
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
  void eachLibrary_staysBehindItsPackage() {
    confine("com.alipay..", "io.tenure.replication");
    confine("org.rocksdb..", "io.tenure.kv", "io.tenure.replication");
    confine("io.netty..", "io.tenure.net", "io.tenure.http", "io.tenure.node");
  }

  @Test
  void protocolLogic_hasNoClockChanceThreadOrFileOfItsOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOL_LOGIC)
        .should()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.(System|Thread)|java\\.time\\.(Clock|Instant)|java\\.util\\..*Random"
                + "|java\\.net\\..*|java\\.nio\\.(file|channels)\\..*")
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

  private static String partOf(JavaClass type) {
    return type.getPackageName().split("\\.", -1)[2];
  }
}
