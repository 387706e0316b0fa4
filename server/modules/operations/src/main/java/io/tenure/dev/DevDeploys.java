package io.tenure.dev;

import io.tenure.code.Bundles;
import io.tenure.code.CodeRefused;
import io.tenure.code.Deployments;
import io.tenure.code.Signer;
import io.tenure.code.command.Deployer;
import io.tenure.code.command.EdgeClient;
import io.tenure.code.local.JarBundles;
import io.tenure.security.certificates.DeployKeys;
import io.tenure.wire.RegistryCalls;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Deploys the jars of {@code dev --app} whenever they are rebuilt, just as {@code ./tenure deploy}
 * would.
 *
 * <p>A build overwrites its jar in place, so the hosts start from copies. The folder also remembers
 * which build was taken up last. A restart with that same build therefore undoes no deploy that
 * somebody has made since, and a restart with another build deploys it.
 */
final class DevDeploys {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private final List<Path> jars;
  private final List<String> forgotten;
  private final List<Path> copies;
  private final NodeCommands commands;
  private final PrintWriter out;
  private final Path lastBuildFile;

  /** The first is in use, and goes to the back when it does not answer. */
  private final ArrayDeque<DevNode> edges = new ArrayDeque<>();

  private List<String> handledStamps;

  /** Makes the copies from which the hosts start. */
  DevDeploys(List<Path> jars, List<String> forgotten, NodeCommands commands, PrintWriter out)
      throws IOException {
    this.jars = jars;
    this.forgotten = forgotten;
    this.commands = commands;
    this.out = out;
    this.lastBuildFile = commands.folder().path().resolve("dev.build");
    this.handledStamps = stamps();
    commands.nodes().stream().filter(node -> node.has("edge")).forEach(edges::add);
    List<Path> all = JarBundles.withLibraries(jars);
    this.copies = copiesOf(all, commands.folder());
    for (int i = 0; i < all.size(); i++) {
      Files.createDirectories(copies.get(i).getParent());
      Files.copy(all.get(i), copies.get(i), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  static List<Path> copiesOf(List<Path> jars, DevFolder folder) {
    return IntStream.range(0, jars.size())
        .mapToObj(i -> folder.path().resolve("app/" + i).resolve(jars.get(i).getFileName()))
        .toList();
  }

  /**
   * Call this once the nodes have started. It returns when the cluster runs the right build.
   *
   * @param areCopiesRefused the hosts may not run their own jars, whose shapes have changed. A
   *     deploy may still be accepted, since it finds out which types have no objects
   */
  void catchUp(boolean areCopiesRefused) throws CannotStart, IOException {
    String build = digestOf(copies);
    if (!areCopiesRefused
        && Files.exists(lastBuildFile)
        && Files.readString(lastBuildFile).equals(build)) {
      return;
    }
    try (EdgeClient edge = connect()) {
      if (areCopiesRefused || deployerAt(edge).present().getNumber() > 0) {
        deploy(edge);
      } else {
        Files.writeString(lastBuildFile, build);
      }
    } catch (CodeRefused | EdgeClient.NoAnswer | GeneralSecurityException e) {
      throw new CannotStart("cannot deploy %s: %s".formatted(jars, explain(e.getMessage())));
    }
  }

  /** Says so if a deploy to this folder's cluster has taken the place of Quillroom. */
  Optional<String> replacementOfQuillroom() throws CannotStart, IOException {
    try (EdgeClient edge = connect()) {
      return Optional.of(deployerAt(edge).present())
          .filter(present -> !Bundles.isOwnJars(present.getBase()))
          .map(Deployments::describe)
          .map(
              """
              Instead of its own Quillroom, this cluster runs %s.
              ./tenure deploy --rollback goes back one version, and another --data starts afresh.
              """
                  ::formatted);
    } catch (CodeRefused | EdgeClient.NoAnswer | GeneralSecurityException _) {
      // A remark is not worth failing the start for.
      return Optional.empty();
    }
  }

  /**
   * Never returns. It deploys once the jars have changed, and then stayed the same for a moment.
   */
  void watch(DevBuilds builds) throws InterruptedException {
    List<String> polled = handledStamps;
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      builds.poll(out);
      List<String> stamps = stamps();
      if (!stamps.isEmpty() && stamps.equals(polled) && !stamps.equals(handledStamps)) {
        try (EdgeClient edge = connect()) {
          handledStamps = stamps;
          deploy(edge);
        } catch (EdgeClient.NoAnswer e) {
          handledStamps = List.of();
          edges.add(edges.remove());
          out.println("WARN Trying the deploy again, because " + e.getMessage());
          Thread.sleep(Duration.ofSeconds(2));
        } catch (CodeRefused | CannotStart | IOException | GeneralSecurityException e) {
          // A jar that has changed again was still being written, and gets another deploy.
          if (stamps().equals(stamps)) {
            out.println(
                "WARN The earlier version keeps running, because the new one fails: "
                    + explain(e.getMessage()));
          }
        }
      }
      polled = stamps;
    }
  }

  private static String explain(String refusal) {
    return String.valueOf(refusal).contains(RegistryCalls.UNCERTAIN)
        ? refusal
            + "\nWhile you develop, restart dev with that --forget instead, or with a new --data."
        : refusal;
  }

  private void deploy(EdgeClient edge) throws IOException, GeneralSecurityException {
    List<Path> all = JarBundles.withLibraries(jars);
    String build = digestOf(all);
    Deployer.Done done = deployerAt(edge).deploy(JarBundles.pack(all), Deployments.ALL_NAMES);
    Files.writeString(lastBuildFile, build);
    done.hosts()
        .forEach(
            host ->
                out.println(host + " | Reloaded the application, with the types " + done.types()));
  }

  private EdgeClient connect() throws CannotStart, IOException, GeneralSecurityException {
    DevNode edge = edges.element();
    return new EdgeClient(
        URI.create(edge.url()), DevFounding.credentialsFor(edge, commands), PATIENCE);
  }

  /**
   * Types come and go while an application is being written, so a missing one is only mentioned.
   */
  private Deployer deployerAt(EdgeClient edge) throws IOException, GeneralSecurityException {
    Signer signer =
        edges.element().isSecure()
            ? Signer.of(DeployKeys.readPrivate(commands.folder().credentials().deployKeyFile()))
            : Signer.NOBODY;
    return new Deployer(
            edge,
            signer,
            type -> {
              out.printf(
                  "WARN The type '%s' is gone, and its stored objects cannot be reached%n", type);
              return true;
            },
            _ -> {})
        .forgetting(forgotten);
  }

  private static String digestOf(List<Path> files) throws IOException {
    MessageDigest digest = Bundles.newDigest();
    for (Path file : files) {
      Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    }
    return HexFormat.of().formatHex(digest.digest());
  }

  /** Empty while a jar is missing or has no bytes yet, as happens in the course of a build. */
  private List<String> stamps() {
    try {
      List<String> stamps = new ArrayList<>();
      for (Path jar : jars) {
        long size = Files.size(jar);
        if (size == 0) {
          return List.of();
        }
        stamps.add(size + " " + Files.getLastModifiedTime(jar));
      }
      return stamps;
    } catch (IOException _) {
      return List.of();
    }
  }
}
