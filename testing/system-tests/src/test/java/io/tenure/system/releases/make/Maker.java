package io.tenure.system.releases.make;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.system.releases.Release;
import io.tenure.system.releases.Step;
import io.tenure.system.releases.Stories;
import io.tenure.system.releases.ThreeNodes;
import io.tenure.testkit.Admin;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import io.tenure.testkit.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Fills a cluster of an old release, backs it up, and ends it. testing/old-releases/make runs this.
 */
public final class Maker {
  /** Nodes dial the addresses that they have stored, so these are ports that no test takes. */
  private static final int FIRST_PORT = 13_000;

  /** So a has nearly everything in its tables, and c has to apply all of its logs again. */
  private static final Map<String, Integer> CHECKPOINT_BYTES =
      Map.of("a", 4096, "b", 65_536, "c", 1 << 27);

  /** Reading whole logs takes longer than a stage lasts. */
  private static final int RECENT_ENTRIES = 30;

  private final Path tree;
  private final Path folder;
  private final Release release;
  private final ThreeNodes cluster;
  private List<String> shards = List.of();

  private Maker(Path tree, Path folder, Release release) {
    this.tree = tree;
    this.folder = folder;
    this.release = release;
    this.cluster = new ThreeNodes(tree, folder, release, FIRST_PORT);
  }

  /** Takes the set's name, the built checkout, and a folder that has the set's code. */
  public static void main(String[] arguments) throws Exception {
    var maker =
        new Maker(Path.of(arguments[1]), Path.of(arguments[2]), Release.ofSet(arguments[0]));
    try (maker.cluster) {
      maker.make(/* isKilled= */ !arguments[0].endsWith("-stopped"));
    }
  }

  private void make(boolean isKilled) throws Exception {
    found();
    Map<String, List<Step>> stories = new Cast(cluster, release, tokens()).play();
    var load = new Load(cluster, release);
    load.start();
    if (release.has(Release.MESSAGES) && isKilled) {
      List<Integer> confirmed = load.confirmed();
      Instant moment = Instant.now();
      cluster.run("backup", folder.resolve("backup").toString());
      write("backup.json", stories, load.stories(confirmed));
      if (release.has(Release.ARCHIVES)) {
        cluster.run("restore", cluster.archive().toString(), "--verify-only", "--at=" + moment);
        Files.writeString(folder.resolve("moment"), moment.toString());
      }
    }
    if (isKilled) {
      killAtEveryStage();
      load.stop();
    } else {
      load.stop();
      cluster.processes().forEach(ProcessHandle::destroy);
      Patience.await("the nodes to stop")
          .until(() -> cluster.processes().stream().noneMatch(Signals::isRunning));
    }
    write("data.json", stories, load.stories(load.confirmed()));
  }

  /** The distances stretch each stage of a protocol. */
  private List<String> flagsOf(String id) {
    var flags = new ArrayList<>(List.of("--rtt=a-b=200,a-c=250,b-c=300"));
    flags.add("--checkpoint-bytes=" + CHECKPOINT_BYTES.get(id));
    if (release.has(Release.DEPLOYS)) {
      flags.add("--config=era=old");
    }
    return flags;
  }

  private void found() throws IOException {
    Files.writeString(
        folder.resolve("jwt.secret"), "this-signs-only-the-tokens-of-the-stored-sets\n");
    cluster.start("-Dstored.era=old", this::flagsOf);
    cluster.await("/healthz");
    if (release.has(Release.TRANSACTIONS)) {
      cluster.run("init");
    }
    cluster.await("/readyz");
    int count = release.has(Release.DEPLOYS) ? 6 : 3;
    shards =
        Patience.await("every shard")
            .until(
                () -> Load.shards(cluster).stream().map(Admin.Shard::id).toList(),
                ids -> ids.size() == count);
    if (release.has(Release.DEPLOYS)) {
      cluster.run(
          "deploy", folder.resolve("app.jar").toString(), folder.resolve("objects.zip").toString());
    }
  }

  private List<String> tokens() {
    return release.has(Release.MESSAGES) ? List.of(token("ann"), token("bob")) : List.of();
  }

  private String token(String subject) {
    List<String> command =
        List.of(
            tree.resolve("tenure").toString(),
            "token",
            "--secret-file=" + folder.resolve("jwt.secret"),
            "--subject=" + subject,
            "--scope=write:*/*",
            "--lifetime=876000h");
    try (Program program = Program.start(folder.resolve("commands.log"), command)) {
      assertThat(program.awaitExit()).as(program::output).isZero();
      return program.output().strip();
    }
  }

  /** Watches the logs for a moment at which something is half done at every stage. */
  private void killAtEveryStage() throws IOException {
    Patience.await("every stage at once")
        .pollInterval(Duration.ofMillis(10))
        .until(
            () -> halfDone(RECENT_ENTRIES), stages -> isComplete(stages) && freezeAtEveryStage());
    cluster.kill();
    Map<String, Set<String>> stages = halfDone(Integer.MAX_VALUE);
    assertThat(stages).matches(Maker::isComplete);
    Files.write(
        folder.resolve("half-done.txt"),
        stages.entrySet().stream()
            .map(stage -> stage.getKey() + ": " + String.join(", ", stage.getValue()))
            .toList());
  }

  private boolean freezeAtEveryStage() {
    cluster.processes().forEach(node -> Signals.send("STOP", node));
    if (isComplete(halfDone(RECENT_ENTRIES))) {
      return true;
    }
    cluster.processes().forEach(node -> Signals.send("CONT", node));
    return false;
  }

  private static boolean isComplete(Map<String, Set<String>> stages) {
    return stages.values().stream().noneMatch(Set::isEmpty);
  }

  private Map<String, Set<String>> halfDone(int mostEntries) {
    while (true) {
      try {
        return HalfDone.in(new ShardLogs(folder.resolve("data"), shards, mostEntries), release);
      } catch (NoSuchFileException logWasCut) {
        // The next listing will not have that file.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private void write(String file, Map<String, List<Step>> cast, Map<String, List<Step>> load) {
    var all = new TreeMap<>(cast);
    all.putAll(load);
    new Stories(all).write(folder.resolve(file));
  }
}
