package io.tenure.system.releases;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * The cluster of a stored set: a node with every role in each of three regions. The last one's edge
 * demands tokens, if the release has them.
 */
public final class ThreeNodes implements AutoCloseable {
  public static final List<String> IDS = List.of("a", "b", "c");

  /** A hundred years, so that the stored keys never expire. */
  private static final String KEY_WINDOW = "--key-window=876000h";

  private static final String JVM_OPTIONS =
      "JDK_JAVA_OPTIONS=-XX:TieredStopAtLevel=1 -Xmx1g -Dtenure.heapReserveMib=0 ";

  private final Path tree;
  private final Path folder;
  private final Release release;
  private final int firstPort;
  private final List<Program> nodes = new ArrayList<>();

  /**
   * @param tree the checkout whose programs run
   * @param folder holds the set's files, and gets the logs
   * @param release the one that the set is from
   * @param firstPort of six
   */
  public ThreeNodes(Path tree, Path folder, Release release, int firstPort) {
    this.firstPort = firstPort;
    this.tree = tree;
    this.folder = folder;
    this.release = release;
  }

  public Path folder() {
    return folder;
  }

  public Path archive() {
    return folder.resolve("archive");
  }

  /** Returns without waiting for the nodes. */
  void start(String... furtherFlags) {
    start("", _ -> List.of(furtherFlags));
  }

  /** Likewise, with further flags for each id. */
  public void start(String jvmOptions, Function<String, List<String>> furtherFlags) {
    IDS.forEach(id -> startNode(id, jvmOptions, furtherFlags.apply(id)));
  }

  void startNode(String id, String jvmOptions, List<String> furtherFlags) {
    var command = new ArrayList<>(List.of("env", JVM_OPTIONS + jvmOptions, tenure(), "node"));
    command.addAll(flagsOf(id));
    command.addAll(furtherFlags);
    nodes.add(Program.start(folder.resolve(id + ".log"), command));
  }

  private List<String> flagsOf(String id) {
    var flags =
        new ArrayList<>(
            List.of(
                "--id=" + id,
                "--region=" + id,
                "--data=" + folder.resolve("data").resolve(id),
                "--listen=" + linkAddress(id),
                "--http=" + edge(id).url().getAuthority(),
                "--seeds=" + IDS.stream().map(this::linkAddress).collect(joining(",")),
                "--cores=2",
                "--partitions=1",
                KEY_WINDOW));
    if (release.has(Release.DEPLOYS)) {
      // A region needs two shards for a transfer, and the code comes from the stored data alone.
      flags.addAll(List.of("--shards-per-store=2", "--accept-unsigned-deploys"));
    } else {
      flags.add("--app=" + folder.resolve("app.jar"));
    }
    if (release.has(Release.ARCHIVES)) {
      flags.addAll(List.of("--archive=" + archive(), "--archive-keep=876000h"));
    }
    if (release.has(Release.MESSAGES) && id.equals("c")) {
      flags.add("--jwt-secret-file=" + folder.resolve("jwt.secret"));
    }
    return flags;
  }

  private String linkAddress(String id) {
    return "127.0.0.1:" + (firstPort + IDS.size() + IDS.indexOf(id));
  }

  private String tenure() {
    return tree.resolve("tenure").toString();
  }

  public Client edge(String id) {
    return new Client(URI.create("http://127.0.0.1:" + (firstPort + IDS.indexOf(id))));
  }

  public Client edgeFor(Call call) {
    boolean hasToken = call.headers().containsKey("Authorization");
    return edge(hasToken ? "c" : IDS.get(call.path().hashCode() & 1));
  }

  public void await(String path) {
    for (String id : IDS) {
      Patience.await(id + " to answer " + path + "; see " + folder)
          .failFast("a node died; see " + folder, () -> !nodes.stream().allMatch(Program::isAlive))
          .ignoreException(UncheckedIOException.class)
          .until(() -> edge(id).get(path), Reply::isOk);
    }
  }

  /** Runs a command of {@code ./tenure} against this cluster, and demands that it succeeds. */
  public void run(String... arguments) {
    var command = new ArrayList<>(List.of(tenure()));
    command.addAll(List.of(arguments));
    command.add("--url=" + edge("a").url());
    try (Program program = Program.start(folder.resolve("commands.log"), command)) {
      assertThat(program.awaitExit()).as(program::output).isZero();
    }
  }

  public List<ProcessHandle> processes() {
    return nodes.stream().map(Program::handle).toList();
  }

  public void kill() {
    nodes.forEach(Program::close);
    nodes.clear();
  }

  @Override
  public void close() {
    kill();
  }
}
