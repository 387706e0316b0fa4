package io.tenure;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The rules of the server's structure that its modules' poms cannot express. */
class ArchitectureTest {
  private static final JavaClasses SERVER = new ClassFileImporter().importPaths(foldersOfClasses());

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
    "io.tenure.store.shard..",
    "io.tenure.store.trial",
    "io.tenure.coordinator..",
    "io.tenure.host..",
    "io.tenure.edge",
    "io.tenure.edge.admission",
    "io.tenure.edge.rooms",
    "io.tenure.edge.routing"
  };

  /** Each pair shares a module, or its second lies beneath a module that the first must use. */
  @ParameterizedTest
  @CsvSource({
    "wire,            io.tenure.[loop|flow|payload|stalls|telemetry]..",
    "loop,            io.tenure.[wire|flow|payload|stalls|telemetry]..",
    "kv,              io.tenure.[wire|loop|group]..",
    "store.shard..,   io.tenure.store.directory..",
    "store.directory, io.tenure.store.shard..",
    "runtime..,       io.tenure.wire..",
    "code,            io.tenure.[net|code.local|yjs]..",
    "admin,           io.tenure.[net|host|store|kv|backup|dev]..",
    "backup..,        io.tenure.[net|host|dev]..",
    "dev,             io.tenure.[net|host|store|kv|cluster]..",
    "edge.http,       io.tenure.[runtime|dev|edge.yjs].."
  })
  void aPackageCouldReachAnother_itDoesNot(String user, String used) {
    noClasses()
        .that()
        .resideInAPackage("io.tenure." + user)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(used)
        .check(SERVER);
  }

  @Test
  void topLevelPackages_formNoCycle() {
    slices().matching("io.tenure.(*)..").should().beFreeOfCycles().check(SERVER);
  }

  @Test
  void hostsPackages_formNoCycle() {
    JavaClasses host = SERVER.that(resideInAPackage("io.tenure.host.."));
    slices().matching("io.tenure.(**)").should().beFreeOfCycles().check(host);
  }

  /** The search for old damage is called from the code whose leases it checks. */
  @Test
  void shardsPackages_formNoCycleButThroughLegacy() {
    JavaClasses shard =
        SERVER.that(
            resideInAPackage("io.tenure.store.shard..")
                .and(resideOutsideOfPackage("io.tenure.store.shard.legacy")));
    slices().matching("io.tenure.(**)").should().beFreeOfCycles().check(shard);
  }

  /** These methods say "no" after a disk's error too. {@code Folders} has ones that throw. */
  @Test
  void storage_takesNoErrorForTheAbsenceOfAFile() {
    noClasses()
        .that()
        .resideInAnyPackage("io.tenure.kv", "io.tenure.raft..")
        .and()
        .doNotHaveSimpleName("Folders")
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "asks for a file",
                access ->
                    access
                            .getTargetOwner()
                            .getName()
                            .matches("java\\.(nio\\.file\\.Files|io\\.File)")
                        && access.getName().matches("exists|isDirectory|is(Regular)?File")))
        .check(SERVER);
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

  private static List<Path> foldersOfClasses() {
    try (Stream<Path> modules = Files.list(Path.of("modules"))) {
      return Stream.concat(Stream.of(Path.of(".")), modules)
          .map(module -> module.resolve("target/classes"))
          .filter(Files::isDirectory)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
