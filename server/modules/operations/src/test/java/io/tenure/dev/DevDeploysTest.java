package io.tenure.dev;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DevDeploysTest {
  @Test
  void manifestsNameLibrariesBesideTheJar_hostsStartWithCopiesOfThemAll(@TempDir Path root)
      throws IOException, CannotStart {
    List<Path> jars =
        List.of(
            jar(root.resolve("shop.jar"), "lib/first.jar absent.jar"),
            jar(root.resolve("lib/first.jar"), "second.jar"),
            jar(root.resolve("lib/second.jar"), "first.jar"));
    var app = new DevApp();
    app.jars.add(jars.getFirst());
    var folder = new DevFolder(root.resolve("data"));
    List<String> flags = app.hostFlags(root, folder);
    var commands =
        new NodeCommands(
            root, folder, List.of(), RoundTrips.parse("0,0,0"), flags, List.of(), List.of());

    var _ =
        new DevDeploys(
            app.distinctJars(), List.of(), commands, new PrintWriter(Writer.nullWriter()));

    assertThat(flags.stream().filter(flag -> flag.endsWith(".jar")).map(Path::of).toList())
        .zipSatisfy(
            jars,
            (copy, jar) -> assertThat(copy).startsWith(folder.path()).hasSameBinaryContentAs(jar));
  }

  private static Path jar(Path file, String classPath) throws IOException {
    var manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    Files.createDirectories(file.getParent());
    new JarOutputStream(Files.newOutputStream(file), manifest).close();
    return file;
  }
}
