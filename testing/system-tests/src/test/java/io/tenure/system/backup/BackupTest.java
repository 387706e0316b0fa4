package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.assertEvent;
import static io.tenure.system.Quillroom.assertJson;
import static io.tenure.system.Quillroom.post;
import static io.tenure.system.Quillroom.totalOf;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.client.Subscriber;
import io.tenure.client.TenureClient;
import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Json;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Signals;
import io.tenure.testkit.Socket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/**
 * One story, with security on. A cluster of six shards is backed up to S3 while it takes writes and
 * loses a node. It goes on for a while, and is then lost. A cluster of nine shards takes over its
 * addresses, its node ids and its certificate authority, and is restored from that backup.
 */
@Order(3)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class BackupTest {
  private static final String PLACE = S3Server.BUCKET + "/monday";
  private static final List<String> APPS =
      List.of(
          "--secure",
          "--app=examples/mill/target/mill.jar",
          "--app=examples/quillroom/target/quillroom.jar");

  /** With its key, a row of this size is too large for the body of one request. */
  private static final String LARGE_TEXT = "x".repeat((1 << 20) - 100);

  private final Path work = Clusters.emptyFolder("backup-commands");
  @AutoClose private final S3Server s3 = new S3Server();

  @AutoClose
  private final Cluster old = start(Clusters.emptyFolder("backup-old"), 2, Clusters.FAR_APART);

  @AutoClose private final Payments payments = new Payments(old);
  @AutoClose private final Writers writers = new Writers(old.edge("b"));
  @AutoClose private Cluster restored;

  private final List<Name> counters =
      IntStream.range(0, 60).mapToObj(i -> new Name("counter", "naïve/" + i)).toList();
  private final Name chat = Name.fresh("chat");
  private final Name board = Name.fresh("board");
  private final Name deleted = Name.fresh("chat");
  private final Name neverWritten = Name.fresh("chat");
  private final Name timer = Name.fresh("timer");
  private final Name tooLate = Name.fresh("counter");
  private final Map<Name, Long> lastOldEpochs = new HashMap<>();
  private Map<Name, Integer> countsBeforeBackup;
  private Name generated;

  BackupTest() throws IOException {}

  @Test
  @Order(1)
  void theNodeThatLeadsRelaysAndIsBeingReadDies_theBackupGoesOnFromAnother() {
    fill(old.edge("a"));
    writers.awaitMoreOfEach(25);
    payments.start();
    old.awaitLeadersAtHome();
    countsBeforeBackup = writers.counts();
    // It is pending in the backup, and overdue by the time of the restore.
    String alarm = "{\"by\": 1, \"at\": \"%s\"}".formatted(Instant.now().plusSeconds(15));
    old.edge("a").insist(timer.post("add", alarm).withKey("alarm")).value();

    try (Program backup = command(old, "backup", PLACE, "--rate=2")) {
      Patience.await("the snapshots")
          .failFast(() -> !backup.isAlive())
          .until(backup::output, output -> output.contains("Took snapshots"));
      Signals.send("STOP", backup.handle());
      payments.finish();
      assertThat(s3.files().resolve("monday/MANIFEST")).doesNotExist();
      old.node("a-node-1").kill();
      writers.awaitMoreOfEach(5);
      Signals.send("CONT", backup.handle());

      assertThat(backup.awaitExit()).as(backup.output()).isZero();
      assertThat(backup.output()).contains("from 6 shards").containsOnlyOnce("Took snapshots");
    }
    writers.finish();
  }

  private void fill(Client edge) {
    for (int i = 0; i < counters.size(); i++) {
      String home = List.of("a", "b", "c").get(i % 3);
      edge.insist(add(counters.get(i), i + 1).withKey("first").withHome(home)).value();
    }
    Reply name = edge.send(Call.of("POST", "/v1/names").withHome("c"));
    generated = new Name("register", name.value().get("name").asString());
    edge.insist(generated.post("set", "{\"value\": 7}").withKey("set")).value();
    postMany(edge, chat, "old", 10);
    postMany(edge, deleted, "doomed", 3);
    edge.insist(Call.of("DELETE", deleted.adminPath()).withKey("delete")).value();
    for (int i = 0; i < 8; i++) {
      String shape = Json.object().put("id", "s" + i).put("shape", LARGE_TEXT).toString();
      edge.insist(board.post("put", shape).withKey("put-" + i)).value();
    }
    try (Socket socket = old.edge("c").open(neverWritten)) {
      socket.nextInFeed();
    }
  }

  @Test
  @Order(2)
  void aPlaceThatIsTakenOrAWrongSecretOrAClusterThatServes_isRefused() {
    assertThat(failure(old, "backup", PLACE)).contains("already holds a backup");
    assertThat(failure(old, "restore", PLACE)).contains("--await-restore");
    try (Program wrong = command(old, s3.environment("wrong"), "restore", PLACE, "--verify-only")) {
      assertThat(wrong.awaitExit()).isOne();
      assertThat(wrong.output()).contains("403");
    }
  }

  @Test
  @Order(3)
  void theOldClusterGoesOnAndIsLost_itsSuccessorAwaitsARestore() throws IOException {
    Client edge = old.edge("b");
    postMany(edge, chat, "lost", 5);
    edge.insist(add(tooLate, 1).withKey("late")).value();
    for (Name object : List.of(chat, tooLate, counters.getFirst())) {
      lastOldEpochs.put(object, old.admin().placementOf(object).epoch());
    }
    old.kill(old.nodes());
    old.dev().close();

    Path folder = Clusters.emptyFolder("backup-new");
    copy(old.folder().resolve("security"), folder.resolve("security"));
    int port = old.edge("a").url().getPort();
    restored =
        start(folder, 3, "--await-restore", "--port=" + port, "--node-option=--partitions=5");

    assertServesNothing();
  }

  @Test
  @Order(4)
  void aBackupIsDamagedTruncatedOrIncomplete_itIsRefused() throws IOException {
    Path copy = copy(s3.files().resolve("monday"), work.resolve("damaged"));
    Path chunk = chunksIn(copy).max(Comparator.comparingLong(it -> it.toFile().length())).get();
    for (Path file : List.of(chunk, copy.resolve("MANIFEST"))) {
      byte[] sound = Files.readAllBytes(file);
      byte[] flipped = sound.clone();
      flipped[sound.length / 2] ^= 1;
      String name = file.getFileName().toString();

      Files.write(file, flipped);
      assertThat(failure(restored, "restore", copy.toString())).contains(name, "checksum");
      Files.write(file, Arrays.copyOf(sound, sound.length - 1));
      assertThat(failure(restored, "restore", copy.toString())).contains(name, "damaged");
      Files.delete(file);
      assertThat(failure(restored, "restore", copy.toString(), "--verify-only")).contains(name);
      Files.write(file, sound);
    }
    assertThat(failure(restored, "restore", PLACE, "--region=c=d")).contains("[a, b, c]");
    assertServesNothing();
  }

  @Test
  @Order(5)
  void aRestoreIsCutShort_nothingIsServedUntilItHasBeenRepeated() throws IOException {
    // The command reads this pipe once to check it, and then hangs on it after sending the objects.
    Path copy = copy(s3.files().resolve("monday"), work.resolve("stalling"));
    Path partition = chunksIn(copy).filter(it -> it.endsWith("group-1-00001.gz")).findAny().get();
    String feedOnce = "mv $0 $0.real && mkfifo $0 && touch $0.ready && cat $0.real >$0";
    try (Program _ =
        Program.start(work.resolve("pipe.log"), List.of("sh", "-c", feedOnce, "" + partition))) {
      Patience.await("the pipe").until(() -> Files.exists(Path.of(partition + ".ready")));
      try (Program restore =
          command(restored, "restore", copy.toString(), "--region=c=b", "--replace")) {
        Patience.await("the objects")
            .failFast(() -> !restore.isAlive())
            .until(restore::output, output -> output.contains("objects are in place"));
      }
    }
    restored.node("c-node-1").kill();
    assertServesNothing();
    assertThat(failure(restored, "backup", work.resolve("half").toString())).contains("not begun");
    assertThat(failure(restored, "restore", PLACE)).contains("begun with --region c=b");

    for (int repeats = 0; repeats < 2; repeats++) {
      try (Program restore = command(restored, "restore", PLACE, "--region=c=b", "--replace")) {
        assertThat(restore.awaitExit()).as(restore.output()).isZero();
      }
    }
    // No share moves while a replica is down, so this is where the restore put them. Afterwards
    // the shard with the large board gives its other shares away.
    assertThat(counters.stream().map(it -> restored.admin().placementOf(it).shard()).distinct())
        .hasSize(6);
    restored.restartTheDead();
  }

  @Test
  @Order(6)
  void everyWriteFromBeforeTheBackupIsThere_andItsKeyIsRememberedExactlyIfItIs() {
    Client edge = restored.edge("a");
    countsBeforeBackup.forEach(
        (object, before) -> {
          List<String> keys = writers.keys.get(object);
          long value = totalOf(object, edge);
          assertThat(value).isBetween((long) before, keys.size() - 1L);
          for (int i = 0; i < keys.size(); i++) {
            Reply again = edge.insist(add(object, 1).withKey(keys.get(i)));
            assertThat(again.value().longValue()).isEqualTo(i + 1);
          }
          assertThat(totalOf(object, edge)).isEqualTo(keys.size());
        });
  }

  @Test
  @Order(7)
  void stateHomesNamesDeletionsAndAlarms_areAsTheyWere() {
    Client edge = restored.edge("c");
    Patience.await("the alarm")
        .until(() -> edge.insist(timer.get("rings")).value().path("count").asInt() == 1);
    for (int i = 0; i < counters.size(); i++) {
      assertThat(totalOf(counters.get(i), edge)).isEqualTo(i + 1);
      assertThat(restored.admin().placementOf(counters.get(i)).home())
          .isEqualTo(i % 3 == 0 ? "a" : "b");
    }
    assertJson(edge.insist(generated.get("get")).value(), "7");
    assertThat(restored.admin().placementOf(neverWritten).home()).isEqualTo("b");
    assertThat(edge.insist(board.get("snapshot")).value().get("shapes").valueStream())
        .hasSize(8)
        .allMatch(shape -> shape.asString().equals(LARGE_TEXT));
    assertThat(namesOf("counter"))
        .containsExactlyInAnyOrderElementsOf(counters.stream().map(Name::name).toList());
    assertThat(namesOf("chat")).containsExactly(chat.name());
    assertJson(edge.insist(deleted.get("history?limit=9")).value(), "[]");
    // The deletion took number 4.
    assertJson(edge.insist(post(deleted, "again").withKey("again")).value(), "{\"seq\": 5}");
  }

  @Test
  @Order(8)
  void messagesWereOnTheirWayBetweenRegions_eachArrivesExactlyOnce() {
    payments.assertEachArrivesOnce(restored.edge("a"));
    assertThat(restored.nodes()).allMatch(it -> it.metric("tenure_host_message_gaps_total") == 0);
  }

  @Test
  @Order(9)
  void everyEpoch_outranksThoseGrantedAfterTheBackup() {
    lastOldEpochs.forEach(
        (object, oldEpoch) -> {
          Call write = object.equals(chat) ? post(chat, "new") : add(object, 0);
          assertThat(restored.edge("a").insist(write.withKey(Keys.timed())).epoch())
              .isGreaterThan(oldEpoch + 1_000_000);
        });
  }

  @Test
  @Order(10)
  void aSocketResumesFromTheOldHistory_isToldToReloadEvenIfTheNewOneHasOvertakenIt() {
    Client edge = restored.edge("b");
    postMany(edge, chat, "new", 9);
    for (String query : List.of("?after=15", "?after=15&generation=0")) {
      try (Socket socket = edge.openAt(chat.path() + query)) {
        assertThat(socket.nextInFeed().path("seq").asLong()).isEqualTo(15);
        assertJson(socket.nextInFeed(), "{\"t\": \"reset\", \"seq\": 20}");
      }
    }
    long generation;
    try (Socket socket = edge.openAfter(chat, 0)) {
      generation = socket.nextInFeed().required("generation").asLong();
      for (int seq = 1; seq <= 20; seq++) {
        assertThat(assertEvent(socket, seq).path("text").asString())
            .isEqualTo(seq <= 10 ? "old" : "new");
      }
    }
    try (Socket socket = edge.openAt(chat.path() + "?after=15&generation=" + generation)) {
      socket.nextInFeed();
      assertEvent(socket, 16);
    }
  }

  @Test
  @Order(11)
  void theJavaClientSubscribesAgainAfterReloading_isNotToldToReloadAgain() throws Exception {
    Credentials credentials = Credentials.at(restored.edge("b").url()).orElseThrow();
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    var subscriber =
        new Subscriber<Object>() {
          @Override
          public void onEvent(Object data, long seq) {
            heard.add("event " + seq);
          }

          @Override
          public void onReset(long seq) {
            heard.add("reset " + seq);
          }
        };
    try (TenureClient client =
        TenureClient.builder(List.of(restored.edge("b").url()))
            .tls(credentials.tls())
            .token(() -> credentials.authorizationFor(chat.path()).substring("Bearer ".length()))
            .build()) {
      for (String expected : List.of("reset 20", "event 20")) {
        try (var _ =
            client.object("chat", chat.name()).subscribeAfter(19, Object.class, subscriber)) {
          assertThat(heard.poll(Patience.LIMIT.toSeconds(), SECONDS)).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  @Order(12)
  void aNodeOfTheOldClusterReturnsWithItsDisk_itIsTurnedAway() {
    Node veteran = old.node("a-node-1");
    var command = new ArrayList<>(veteran.command());
    try (Ports ports = Ports.reserve()) {
      command.add("--listen=127.0.0.1:" + ports.first());
      command.add("--http=127.0.0.1:" + (ports.first() + 1));
      try (Program returned = Program.start(work.resolve("veteran.log"), command)) {
        Path log = restored.node("b-node-1").log();
        Patience.await("the refusal; see " + log)
            .until(() -> Files.readString(log).contains("Turning away a-node-1"));
        Patience.await("its own note of that")
            .until(returned::output, output -> output.contains("of another cluster"));

        Call write = add(counters.getFirst(), 1).withKey("second");
        assertThat(restored.edge("a").insist(write).value().longValue()).isEqualTo(2);
        assertThat(restored.nodes()).allMatch(Node::isAlive);
      }
    }
  }

  private void assertServesNothing() {
    Client edge = restored.edge("a");
    for (Call call :
        List.of(
            counters.getFirst().get("get"),
            add(Name.fresh("counter"), 1),
            Call.of("GET", "/v1/admin/objects/counter"),
            Call.of("GET", "/readyz/edge"))) {
      assertThat(edge.send(call).status()).as(call.path()).isEqualTo(503);
    }
    assertThat(edge.metric("tenure_host_claims_total")).isZero();
    assertThat(edge.insist(Call.of("GET", "/v1/admin/status")).body()).contains("tenure restore");
  }

  private List<String> namesOf(String type) {
    Reply page = restored.edge("a").insist(Call.of("GET", "/v1/admin/objects/" + type));
    return page.value().get("names").valueStream().map(name -> name.asString()).toList();
  }

  private static void postMany(Client edge, Name room, String text, int count) {
    for (int i = 0; i < count; i++) {
      edge.insist(post(room, text).withKey(Keys.timed())).value();
    }
  }

  private static Cluster start(Path folder, int shardsPerStore, String... options) {
    var all = new ArrayList<>(APPS);
    all.add("--node-option=--shards-per-store=" + shardsPerStore);
    all.addAll(List.of(options));
    return Clusters.startIn(folder, all.toArray(String[]::new));
  }

  /** Runs a command that must fail, and returns its output. */
  private String failure(Cluster cluster, String... arguments) {
    try (Program program = command(cluster, arguments)) {
      assertThat(program.awaitExit()).as(program.output()).isOne();
      assertThat(program.output()).doesNotContain("\tat ");
      return program.output();
    }
  }

  private Program command(Cluster cluster, String... arguments) {
    return command(cluster, s3.environment(S3Server.SECRET), arguments);
  }

  private Program command(Cluster cluster, List<String> environment, String... arguments) {
    var command = new ArrayList<>(List.of("env"));
    command.addAll(environment);
    command.add(Program.repository().resolve("tenure").toString());
    command.addAll(List.of(arguments));
    command.add("--url=" + cluster.edges().stream().map(it -> "" + it.url()).collect(joining(",")));
    command.add("--ca=" + cluster.folder().resolve("security/ca/ca.crt"));
    command.add("--admin-token-file=" + cluster.folder().resolve("security/admin.token"));
    return Program.start(work.resolve("commands.log"), command);
  }

  private static Stream<Path> chunksIn(Path backup) throws IOException {
    try (Stream<Path> files = Files.walk(backup)) {
      return files.filter(file -> file.toString().endsWith(".gz")).toList().stream();
    }
  }

  private static Path copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
    return to;
  }
}
