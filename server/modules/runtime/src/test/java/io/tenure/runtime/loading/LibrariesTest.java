package io.tenure.runtime.loading;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tenure.runtime.Jars;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.net.JarURLConnection;
import java.net.URI;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import javax.management.ObjectName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;

/** What libraries expect of their class loader. ReleaseArchiveTest runs real ones on a cluster. */
class LibrariesTest {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";

  private static final String REGISTERS_EVERYWHERE =
      """
      public static class Toy implements java.sql.Driver {
        static {
          try { java.sql.DriverManager.registerDriver(new Toy()); }
          catch (java.sql.SQLException e) { throw new IllegalStateException(e); }
        }
        public boolean acceptsURL(String url) { return url.equals("jdbc:toy"); }
        public java.sql.Connection connect(String url, Properties info) { return null; }
        public java.sql.DriverPropertyInfo[] getPropertyInfo(String url, Properties info) { return null; }
        public int getMajorVersion() { return 1; }
        public int getMinorVersion() { return 0; }
        public boolean jdbcCompliant() { return false; }
        public java.util.logging.Logger getParentLogger() { return null; }
      }
      public interface PoolMBean {}
      public static class Pool implements PoolMBean {}
      interface Finder { Object find(String url) throws Exception; }
      public static Object run() throws Exception {
        if (java.security.Security.getProvider("toy") == null) {
          java.security.Security.addProvider(new java.security.Provider("toy", "1", "") {});
        }
        java.lang.management.ManagementFactory.getPlatformMBeanServer()
            .registerMBean(new Pool(), new javax.management.ObjectName("toy:type=Pool"));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {}));
        Finder finder = java.sql.DriverManager::getDriver;
        return List.of(
            finder.find("jdbc:toy").getClass().getClassLoader(),
            java.security.Security.getProvider("toy").getClass().getClassLoader());
      }
      """;

  @TempDir private Path folder;

  @Test
  void twoLibrariesHaveAFileOfOneName_bothAreFoundInTheBuildsOrder() throws Exception {
    Path app = jar("App", "", MANIFEST, "Class-Path: META-INF/lib/z.jar META-INF/lib/a.jar\n");
    carry(app, "a", jar("A", "", "my 100%/#défaut.conf", "from a"));
    carry(app, "z", jar("Z", "", "my 100%/#défaut.conf", "from z"));
    var loader = JarLoader.of(List.of(app));

    List<URL> found = Collections.list(loader.getResources("my 100%/#défaut.conf"));

    assertThat(found).map(LibrariesTest::read).containsExactly("from z", "from a");
    assertThat(read(URI.create(found.getLast().toString()).toURL())).isEqualTo("from a");
    assertThat(loader.getResource("absent")).isNull();
  }

  @Test
  void aLibraryHasAnObjectType_itIsFound_andAClassForALaterJvmDoesNoHarm() throws IOException {
    Path app = jar("App", "");
    carry(
        app,
        "a",
        jar("A", "public static class Cart extends DurableObject {}", "Later.class", "?"));

    assertThat(JarScan.objectClasses(List.of(app))).containsExactly("A$Cart");
  }

  @Test
  void aLibraryHasAManifest_itsVersionAndItsEntriesForThisJvmApply() throws Exception {
    Path library = jar("A", "", "which", "old", "META-INF/versions/11/which", "new");
    put(library, MANIFEST, "Multi-Release: true\n".getBytes(UTF_8));
    Path app = jar("App", "");
    carry(app, "a", library);
    carry(app, "slf4j", locationOf(LoggerFactory.class));
    var loader = JarLoader.of(List.of(app));

    Class<?> type = loader.loadClass(LoggerFactory.class.getName());

    assertThat(type.getPackage().getImplementationVersion()).startsWith("2.");
    assertThat(locationOf(type)).hasSameBinaryContentAs(locationOf(LoggerFactory.class));
    assertThat(read(loader.getResource("which"))).isEqualTo("new");
  }

  @Test
  void theFilesAreDeletedBeforeTheirFirstUse_classesAndResourcesAreStillRead() throws Exception {
    Path library = jar("A", "", "text", "kept");
    Path app = jar("App", "", MANIFEST, "Class-Path: absent.jar " + library.toUri() + "\n");
    var loader = JarLoader.of(List.of(app));

    Files.delete(library);

    assertThat(loader.loadClass("A").getClassLoader()).isSameAs(loader);
    assertThat(read(loader.getResource("text"))).isEqualTo("kept");
  }

  @Test
  @SuppressWarnings("deprecation") // Libraries resolve URLs in this way.
  void aResourcesUrl_resolvesComparesAndDescribesAsTheJdksDoes() throws IOException {
    Path other = jar("A", "", "text", "other");
    var loader = JarLoader.of(List.of(jar("App", "", "mail/a.html", "hello", "text", "own")));
    URL page = loader.getResource("mail/a.html");
    URL plain = URI.create(page.toString()).toURL();

    assertThat(read(new URL(page, "jar:" + other.toUri() + "!/text"))).isEqualTo("other");
    assertThat(read(new URL(page, "/text"))).isEqualTo("own");
    assertThat(read(new URL(page, "../text"))).isEqualTo("own");
    assertThat(page).isEqualTo(plain).hasSameHashCodeAs(plain);
    assertThat(page.openConnection().getContentType()).isEqualTo("text/html");
    assertThat(page.openConnection().getLastModified()).isPositive();
  }

  @Test
  void anUnpackedLibraryIsDeleted_itCanStillBeScanned() throws Exception {
    Path app = jar("App", "");
    carry(app, "deleted", jar("A", "", "db/V1.sql", "create"));
    var loader = JarLoader.of(List.of(app));
    Path unpacked = locationOf(loader.loadClass("A"));

    Files.delete(unpacked);
    URL script = loader.getResource("db/V1.sql");
    assertThat(read(URI.create(script.toString()).toURL())).isEqualTo("create");

    Files.delete(unpacked);
    try (var scanned = ((JarURLConnection) script.openConnection()).getJarFile()) {
      assertThat(scanned.getEntry("db/V1.sql")).isNotNull();
    }
  }

  @Test
  void slf4jComesWithoutAProvider_itsLinesAreNotDropped() throws Exception {
    Path app =
        jar(
            "App",
            "public static Object run() { return org.slf4j.LoggerFactory.getLogger(\"a\").isInfoEnabled(); }");
    carry(app, "slf4j", locationOf(LoggerFactory.class));

    assertThat(run(JarLoader.of(List.of(app)))).isEqualTo(true);
  }

  @Test
  void codeThatRegistersWithTheJdkIsReloaded_theNewFindsItsOwn_andTheOldIsCollected()
      throws Exception {
    Path app = jar("App", REGISTERS_EVERYWHERE, "META-INF/services/java.sql.Driver", "App$Toy");

    List<WeakReference<JarLoader>> loaders = runTwiceAndRelease(app);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              System.gc();
              return loaders.stream().allMatch(loader -> loader.refersTo(null));
            });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Security.addProvider(own);",
        "if (Security.getProvider(own.getName()) == null) Security.insertProviderAt(own, 1);",
        "Security.removeProvider(own.getName()); Security.addProvider(own);",
        "if (!Arrays.toString(Security.getProviders()).contains(own.getName())) Security.addProvider(own);",
        "List.of(own).forEach(Security::addProvider);"
      })
  void aCandidateIsRolledBack_theBasesProviderIsListedWhicheverCameFirst(String registration)
      throws Exception {
    Path app =
        jar(
            "App",
            """
        public static Object run() {
          var own = new java.security.Provider("rolled", "1", "") {};
          %s
          return own;
        }
        """
                .formatted(registration.replace("Security", "java.security.Security")));
    for (boolean isBaseFirst : List.of(true, false)) {
      var base = JarLoader.of(List.of(app));
      List<JarLoader> versions = List.of(base, base.afresh(), base.afresh());
      for (JarLoader version : isBaseFirst ? versions : versions.reversed()) {
        run(version);
      }

      versions.stream().skip(1).forEach(candidate -> candidate.registrations().release());

      assertThat((Object) Security.getProvider("rolled"))
          .extracting(it -> it.getClass().getClassLoader())
          .isSameAs(base);
      base.registrations().release();
      assertThat((Object) Security.getProvider("rolled")).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"new Pool()", "new javax.management.StandardMBean(new Pool(), null)"})
  void candidatesAreRolledBack_theBasesMBeanComesBackAfterTheLast(String bean) throws Exception {
    var name = new ObjectName("rolled:type=Pool");
    Path app =
        jar(
            "App",
            """
            public interface PoolMBean { Object getLoader(); }
            public static class Pool implements PoolMBean {
              public Object getLoader() { return Pool.class.getClassLoader(); }
            }
            public static Object run() throws Exception {
              return java.lang.management.ManagementFactory.getPlatformMBeanServer()
                  .registerMBean(%s, new javax.management.ObjectName("%s"));
            }
            """
                .formatted(bean, name));
    var server = ManagementFactory.getPlatformMBeanServer();
    var base = JarLoader.of(List.of(app));
    List<JarLoader> versions = List.of(base, base.afresh(), base.afresh());
    for (JarLoader version : versions) {
      run(version);
    }

    versions.get(1).registrations().release();
    assertThat(server.getAttribute(name, "Loader")).isSameAs(versions.getLast());
    versions.getLast().registrations().release();
    assertThat(server.getAttribute(name, "Loader")).isSameAs(base);
    base.registrations().release();
    assertThat(server.isRegistered(name)).isFalse();
  }

  @Test
  void aDeployDeletesTheJarOfRunningCode_itsSubclassesAreStillFound() throws Exception {
    Path app = jar("App", "public static class Child extends App {}");
    var loader = JarLoader.of(List.of(app));
    Files.delete(app);

    assertThat(loader.subclassesOf(loader.loadClass("App")))
        .containsExactly(loader.loadClass("App$Child"));
  }

  @Test
  void codeRunsOnTheCommonPool_itSeesItsOwnLoader_andCannotLeaveItOnTheThread() throws Exception {
    Path app =
        jar(
            "App",
            """
            public static Object run() throws Exception {
              var real = Thread.class.getMethod("getContextClassLoader");
              var task = new FutureTask<>(() -> {
                Thread thread = Thread.currentThread();
                ClassLoader saved = thread.getContextClassLoader();
                thread.setContextClassLoader(saved);
                return List.of(saved, real.invoke(thread));
              });
              ForkJoinPool.commonPool().execute(task);
              return task.get();
            }
            """);
    var loader = JarLoader.of(List.of(app));

    assertThat(run(loader)).isEqualTo(List.of(loader, ClassLoader.getSystemClassLoader()));
  }

  @Test
  void aKilledHostLeftItsLibraries_theNextDeletesThem_butNotThoseOfALiveOne() throws IOException {
    var live = new UnpackedLibraries(folder);
    Path left = Files.createDirectory(folder.resolve("tenure-libraries-1"));
    Files.createFile(left.resolve("lock"));
    Files.createFile(left.resolve("a.jar"));

    var next = new UnpackedLibraries(folder);

    try {
      assertThat(left).doesNotExist();
      assertThat(folder.toFile().list()).hasSize(2);
    } finally {
      Reference.reachabilityFence(List.of(live, next));
    }
  }

  private static List<WeakReference<JarLoader>> runTwiceAndRelease(Path app) throws Exception {
    var first = JarLoader.of(List.of(app));
    var second = first.afresh();
    assertThat(run(first)).isEqualTo(List.of(first, first));
    assertThat(run(second)).isEqualTo(List.of(second, second));
    first.registrations().release();
    second.registrations().release();
    return List.of(new WeakReference<>(first), new WeakReference<>(second));
  }

  private static Object run(JarLoader loader) throws ReflectiveOperationException {
    return loader.loadClass("App").getMethod("run").invoke(null);
  }

  /** The class, and files given as a name followed by a text. */
  private Path jar(String className, String members, String... files) throws IOException {
    Path jar = Jars.compile(folder, className, members);
    for (int i = 0; i < files.length; i += 2) {
      put(jar, files[i], files[i + 1].getBytes(UTF_8));
    }
    return jar;
  }

  private static void carry(Path jar, String name, Path library) throws IOException {
    put(jar, "META-INF/lib/" + name + ".jar", Files.readAllBytes(library));
  }

  private static void put(Path jar, String name, byte[] content) throws IOException {
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Path file = files.getPath("/", name);
      Files.createDirectories(file.getParent());
      Files.write(file, content);
    }
  }

  private static Path locationOf(Class<?> type) {
    return Path.of(URI.create(type.getProtectionDomain().getCodeSource().getLocation().toString()));
  }

  private static String read(URL url) throws IOException {
    try (InputStream in = url.openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
