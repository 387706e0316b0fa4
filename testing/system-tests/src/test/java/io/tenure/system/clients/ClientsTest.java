package io.tenure.system.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import io.tenure.client.OutcomeUnknownException;
import io.tenure.client.RefusedException;
import io.tenure.client.RemoteObject;
import io.tenure.client.Subscription;
import io.tenure.client.TenureClient;
import io.tenure.system.Clusters;
import io.tenure.system.Markdown;
import io.tenure.system.NodeJs;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Name;
import io.tenure.testkit.Node;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

@Order(2)
class ClientsTest {
  private static final String DOCS = "docs/clients.md";

  record Receipt(long seq) {}

  record Post(String text) {}

  interface Chat {
    CompletableFuture<Receipt> post(String text, Optional<String> author);

    @ReadOnly
    List<Post> history(int limit);
  }

  interface Counter {
    long add(long by);
  }

  @AutoClose private final Cluster cluster = Clusters.start("clients", Clusters.SEPARATE_ROLES);
  private final List<URI> edges = cluster.edges().stream().map(Client::url).toList();

  @BeforeEach
  void heal() {
    cluster.restartTheDead();
  }

  @Test
  void edgesAndTheOwnerFail_theJavaClientAppliesEachPostOnceAndHearsAllInOrder() {
    Name room = Name.fresh("chat");
    List<Long> numbers = new CopyOnWriteArrayList<>();
    List<String> heard = new CopyOnWriteArrayList<>();
    Map<Long, String> acknowledged = new ConcurrentHashMap<>();
    var isStopping = new AtomicBoolean();
    try (TenureClient client = client(edges)) {
      RemoteObject object = client.object(room.type(), room.name());
      Chat chat = object.as(Chat.class);
      Subscription subscription =
          object.subscribeAfter(
              0,
              Post.class,
              (post, seq) -> {
                numbers.add(seq);
                heard.add(post.text());
              });
      List<CompletableFuture<Void>> writers =
          Stream.of("ada", "bob", "cy")
              .map(author -> keepPosting(chat, author, isStopping, acknowledged))
              .toList();

      injectFaults(room, heard::size);
      isStopping.set(true);
      writers.forEach(CompletableFuture::join);
      long last = chat.post("the end", Optional.empty()).join().seq();
      Patience.await("the last post").until(() -> heard.contains("the end"));

      assertThat(last).as("each post is applied once").isEqualTo(acknowledged.size() + 1);
      assertThat(numbers).isEqualTo(LongStream.rangeClosed(1, last).boxed().toList());
      acknowledged.forEach(
          (seq, text) -> assertThat(heard.get(seq.intValue() - 1)).isEqualTo(text));
      assertThat(chat.history(1)).containsExactly(new Post("the end"));
      subscription.close();
      assertThat(subscription.closed()).succeedsWithin(Patience.LIMIT);
    }
  }

  private static CompletableFuture<Void> keepPosting(
      Chat chat, String author, AtomicBoolean isStopping, Map<Long, String> acknowledged) {
    return CompletableFuture.runAsync(
        () -> {
          for (int count = 0; !isStopping.get(); count++) {
            String text = author + " " + count;
            acknowledged.put(chat.post(text, Optional.of(author)).join().seq(), text);
            Patience.letPass(Duration.ofMillis(20));
          }
        },
        Thread::startVirtualThread);
  }

  @Test
  void edgesAndTheOwnerFail_theTypeScriptClientAppliesEachPostOnceAndHearsAllInOrder()
      throws IOException {
    Path script = NodeJs.prepare(TypeScriptPackageTest.FOLDER).resolve("test/cluster-workload.js");
    Name room = Name.fresh("chat");
    Path stopFile = cluster.folder().resolve("stop");
    var command = new ArrayList<>(List.of("node", "" + script, room.name(), "" + stopFile));
    edges.forEach(edge -> command.add(edge.toString()));
    try (Program node = Program.start(cluster.folder().resolve("node-client.log"), command)) {
      injectFaults(
          room,
          () -> {
            assertThat(node.isAlive()).as(node.output()).isTrue();
            return node.output().lines().count();
          });
      Files.createFile(stopFile);

      assertThat(node.awaitExit()).as(node.output()).isZero();
    }
  }

  /** Kills the client's edge, then the owner, and then freezes the edge that it has moved to. */
  private void injectFaults(Name room, LongSupplier eventsHeard) {
    Runnable awaitProgress =
        () -> {
          long goal = eventsHeard.getAsLong() + 20;
          Patience.await("more events").until(() -> eventsHeard.getAsLong() >= goal);
        };
    awaitProgress.run();
    edgeOf("a").kill();
    awaitProgress.run();
    cluster.ownerOf(room).kill();
    awaitProgress.run();
    // The client may have moved on during the failover, so each of the others takes its turn.
    for (Node edge : List.of(edgeOf("b"), edgeOf("c"))) {
      edge.freeze();
      try {
        awaitProgress.run();
      } finally {
        edge.thaw();
      }
    }
  }

  @Test
  void answerNeverComes_theOutcomeIsUnknownAndRepeatingWithTheKeyAppliesItOnce() {
    String name = Name.fresh("counter").name();
    try (TenureClient onlyA = client(edges.subList(0, 1));
        TenureClient onlyB = client(edges.subList(1, 2))) {
      Counter counter =
          onlyA.object("counter", name).withTimeout(Duration.ofSeconds(2)).as(Counter.class);
      edgeOf("a").freeze();
      OutcomeUnknownException unknown;
      try {
        unknown = catchThrowableOfType(OutcomeUnknownException.class, () -> counter.add(5));
      } finally {
        edgeOf("a").thaw();
      }

      RemoteObject again = onlyB.object("counter", name);
      assertThat(again.withKey(unknown.key()).as(Counter.class).add(5)).isEqualTo(5);
      assertThat(again.withKey(unknown.key()).as(Counter.class).add(5)).isEqualTo(5);
      assertThat(again.withQuorumReads().read("get", Map.of(), long.class)).isEqualTo(5);
    }
  }

  @Test
  void clusterRefuses_callsAndSubscriptionsSayWhy() {
    try (TenureClient client = client(edges)) {
      assertThatThrownBy(() -> client.object("chat", "x").call("post", new Post(""), Json.class))
          .isInstanceOf(RefusedException.class)
          .hasMessage("rejected: the text is empty");
      assertThat(client.object("nonsense", "x").subscribe(Json.class, (_, _) -> {}).closed())
          .failsWithin(Patience.LIMIT)
          .withThrowableThat()
          .withCauseInstanceOf(RefusedException.class)
          .withMessageContaining("unknown_type");
    }
  }

  @Test
  void commandsAreRun_theyPrintResultsAndEventsAndTellRefusedFromUnknown() {
    String room = "chat/" + Name.fresh("chat").name();
    assertCommand(0, "{\"seq\":1}", "call", room, "post", "text=hello there", "author=\"42\"");
    assertCommand(0, "{\"seq\":2}", "call", room, "post", "{\"text\": \"again\"}");
    assertCommand(0, "\"text\":\"again\"", "call", "--read", room, "history", "limit=1");
    assertCommand(1, "rejected: the text is empty", "call", room, "post", "text=");
    assertCommand(2, "TYPE/NAME", "call", "lobby", "post");
    assertCommand(
        0,
        "{\"t\":\"event\",\"seq\":1,\"data\":{\"text\":\"hello there\",\"author\":\"42\"}}",
        "watch",
        room,
        "--after=0",
        "--count=1");
    edgeOf("a").freeze();
    try {
      assertCommand(3, "repeat it with --key ", "call", room, "post", "text=x", "--timeout=2");
    } finally {
      edgeOf("a").thaw();
    }
  }

  @Test
  void theDiskIsFull_theCommandsFail() {
    assertScript(
        """
        counter=counter/%1$s room=chat/%1$s
        called=$(./tenure call $counter add by=1 >/dev/full 2>/dev/null || echo $?)
        ./tenure call $room post text=hello >/dev/null
        watched=$(./tenure watch $room --after 0 >/dev/full 2>/dev/null || echo $?)
        echo "statuses $called $watched"
        """
            .formatted(Name.fresh("chat").name().replaceAll("\\W", "")),
        "statuses 4 1");
  }

  @Test
  void localeIsAscii_aCommandsArgumentsArriveAsTypedOrAreRefused() {
    assertScript(
        """
        export LC_ALL=C
        add() { ./tenure call "$(printf "counter/%s$1")" add by=1; }
        echo "$(add '\\303\\253') $(add '\\303\\251') $(add '\\351' 2>/dev/null || echo refused $?)"
        """
            .formatted(Name.fresh("counter").name().replaceAll("\\W", "")),
        "1 1 refused 2");
  }

  @Test
  void javaAndShellExamplesInTheDocsAreRun_theySucceed() throws IOException {
    int port = edges.getFirst().getPort();
    Path folder = Files.createDirectories(cluster.folder().resolve("example"));
    Files.writeString(folder.resolve("Example.java"), Markdown.firstBlock(DOCS, "java", port));
    String classPath = "clients/java/target/tenure-client.jar:junit/target/lib/*";

    assertScript(
        """
        "$JAVA_HOME/bin/javac" -parameters -cp '%2$s' '%1$s/Example.java'
        "$JAVA_HOME/bin/java" -cp '%2$s:%1$s' Example
        """
            .formatted(folder, classPath),
        "[Post[text=hello]]\nhello\n");
    assertScript(Markdown.firstBlock(DOCS, "sh", port), "\"t\":\"event\"");
  }

  @Test
  void typeScriptExamplesInTheDocsAreRun_theyCompileAndSucceed() throws IOException {
    int port = edges.getFirst().getPort();
    Path folder = NodeJs.prepare(TypeScriptPackageTest.FOLDER).resolve("target");
    Files.createDirectories(folder);
    Files.writeString(
        folder.resolve("recipe.js"), Markdown.firstBlock("docs/recipes.md", "js", port));
    Files.writeString(folder.resolve("docs.ts"), Markdown.firstBlock(DOCS, "ts", port));
    Files.writeString(
        folder.resolve("readme.js"),
        Markdown.firstBlock(TypeScriptPackageTest.FOLDER + "/README.md", "js", port));

    assertScript(
        """
        cd '%s'
        ../node_modules/.bin/tsc --ignoreConfig --strict --module nodenext docs.ts
        node readme.js
        node recipe.js
        node docs.js
        """
            .formatted(folder),
        "rejected\nhello\n");
  }

  private void assertScript(String script, String output) {
    String setUp = "export TENURE_EDGES=" + edges.getFirst() + "\n";
    Path log = cluster.folder().resolve("examples.log");
    try (Program shell = Program.start(log, List.of("sh", "-ec", setUp + script))) {
      assertThat(shell.awaitExit()).as(shell.output()).isZero();
      assertThat(shell.output()).contains(output);
    }
  }

  private void assertCommand(int status, String output, String... arguments) {
    var all = new ArrayList<>(List.of(arguments));
    all.add("--edge=" + edges.getFirst());
    try (Program command = Program.tenure(cluster.folder().resolve("commands.log"), all)) {
      assertThat(command.awaitExit()).as(command.output()).isEqualTo(status);
      assertThat(command.output()).contains(output);
    }
  }

  private Node edgeOf(String region) {
    return cluster.region(region).stream()
        .filter(node -> node.roles().contains("edge"))
        .findFirst()
        .orElseThrow();
  }

  private static TenureClient client(List<URI> edges) {
    return TenureClient.builder(edges)
        .timeout(Patience.LIMIT)
        .attemptTimeout(Duration.ofSeconds(3))
        .heartbeat(Duration.ofSeconds(1))
        .build();
  }
}
