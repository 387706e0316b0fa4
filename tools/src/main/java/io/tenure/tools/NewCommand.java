package io.tenure.tools;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import javax.lang.model.SourceVersion;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

@Command(
    name = "new",
    description = "Makes a project with one object type and its test, ready to build and run.")
final class NewCommand implements Callable<Integer> {
  private static final List<String> TYPESCRIPT_FILES =
      List.of(
          "package.json",
          "tsconfig.json",
          "README.md",
          "src/index.ts",
          "src/counter.ts",
          "test/counter.test.ts");

  @Parameters(paramLabel = "FOLDER", description = "A new or empty folder. It names the project.")
  Path given;

  @Option(
      names = "--package",
      paramLabel = "NAME",
      description = "The Java package. Default: made from the project's name.")
  String javaPackage;

  // The gain is the author's choice of language; journal/typescript.md has what it costs.
  @Option(names = "--typescript", description = "Make an npm project instead of a Maven one.")
  boolean isTypeScript;

  private final Path root = Path.of(System.getProperty("tenure.root", "")).toAbsolutePath();
  private Path folder;
  private String name;
  private String version = "";
  private String jacksonVersion = "";

  @Override
  public Integer call() {
    folder = given.toAbsolutePath().normalize();
    name = String.valueOf(folder.getFileName()).replaceAll("[^A-Za-z0-9._-]+", "-");
    if (isTypeScript && javaPackage != null) {
      return fail("--package is for Java, and does not go with --typescript");
    }
    javaPackage = javaPackage == null ? packageFor(name) : javaPackage;
    try {
      if (!SourceVersion.isName(javaPackage)) {
        return fail(javaPackage + " is not the name of a Java package");
      }
      if (!isNewOrEmpty(folder)) {
        return fail(given + " exists already, and is not an empty folder");
      }
      if (isTypeScript) {
        return makeTypeScriptProject();
      }
      var artifacts = new MavenArtifacts(root);
      version =
          artifacts.versionForProject(Path.of(System.getProperty("user.home"), ".m2/repository"));
      jacksonVersion = artifacts.jacksonVersion();
      writeSources();
      artifacts.writeTo(folder.resolve(".tenure-maven"), version);
    } catch (IOException e) {
      return fail("cannot make the project: " + e);
    }
    System.out.printf(
        """
        Made the project %s. Build it and run it:

          cd %s
          mvn package
          %s dev --app target/%s.jar
        """,
        name, forShell(given), forShell(root.resolve("tenure")), name);
    return 0;
  }

  private int makeTypeScriptProject() throws IOException {
    NpmPackages.writeTo(folder.resolve(".tenure-npm"), root);
    write("typescript/gitignore", ".gitignore");
    for (String file : TYPESCRIPT_FILES) {
      write("typescript/" + Path.of(file).getFileName(), file);
    }
    System.out.printf(
        """
        Made the project %s. Install its packages and run it:

          cd %s
          npm install
          %s dev --app .
        """,
        name, forShell(given), forShell(root.resolve("tenure")));
    return 0;
  }

  private static String packageFor(String project) {
    String letters = project.toLowerCase(Locale.ROOT).replaceAll("[^a-z0-9]", "");
    return SourceVersion.isName(letters) && !letters.equals("java") ? letters : "app" + letters;
  }

  /** A new Git repository counts as empty. */
  private static boolean isNewOrEmpty(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      return Files.notExists(folder);
    }
    try (var entries = Files.list(folder)) {
      return entries.allMatch(entry -> entry.endsWith(".git"));
    }
  }

  private void writeSources() throws IOException {
    String packagePath = javaPackage.replace('.', '/');
    write("pom.xml", "pom.xml");
    write("README.md", "README.md");
    write("gitignore", ".gitignore");
    write("Counter.java", "src/main/java/" + packagePath + "/Counter.java");
    write("CounterTest.java", "src/test/java/" + packagePath + "/CounterTest.java");
  }

  private void write(String template, String target) throws IOException {
    try (InputStream in = NewCommand.class.getResourceAsStream("template/" + template + ".txt")) {
      String text = new String(in.readAllBytes(), UTF_8);
      Path file = folder.resolve(target);
      Files.createDirectories(file.getParent());
      Files.writeString(
          file,
          text.replace("{{name}}", name)
              .replace(
                  "{{command}}",
                  JsonMapper.shared().writeValueAsString(root.resolve("tenure").toString()))
              .replace("{{package}}", javaPackage)
              .replace("{{version}}", version)
              .replace("{{jackson}}", jacksonVersion));
    }
  }

  private static String forShell(Path path) {
    String text = path.toString();
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }

  private static int fail(String why) {
    System.err.println("tenure new: " + why);
    return 1;
  }
}
