package io.tenure.system.backup;

import static io.tenure.system.Quillroom.add;
import static io.tenure.system.Quillroom.totalOf;
import static io.tenure.system.backup.Commands.undoIn;
import static io.tenure.system.backup.Commands.urlOf;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.tenure.system.Clusters;
import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Cluster;
import io.tenure.testkit.Keys;
import io.tenure.testkit.Name;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Program;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that are run a second time, or are given the wrong place or cluster. */
@Order(3)
class RepeatedCommandsTest {
  private final Path work = Clusters.emptyFolder("repeated-commands");
  private final Commands tenure = new Commands(work, List.of());
  @AutoClose private final Cluster cluster = Clusters.start("repeated");
  private final Client edge = cluster.edge("a");
  private final Path archive = cluster.folder().resolve("archive");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aRestoreIsKilledAndRunAgain_oneMomentUndoesBothRuns_andAThirdRunHasItsOwn(boolean isOfType)
      throws IOException {
    List<Name> counters =
        IntStream.range(0, 4).mapToObj(i -> new Name("counter", isOfType + "-" + i)).toList();
    addToEach(counters, 1);
    String past = "--at=" + Instant.now();
    addToEach(counters, 10);
    Path names =
        Files.write(
            work.resolve("names"), counters.stream().map(it -> "counter/" + it.name()).toList());
    String selection = isOfType ? "--type=counter" : "--objects-from=" + names;

    HttpServer proxy = proxyThatChangesOnly(counters.getFirst());
    String url = "--url=http://127.0.0.1:" + proxy.getAddress().getPort();
    try (Program first = tenure.start("restore", archive, past, selection, url, "--patience=1h")) {
      Patience.await("the first object to go back")
          .failFast("the command has ended", () -> !first.isAlive())
          .until(() -> totalOf(counters.getFirst(), edge) == 1);
    } finally {
      proxy.stop(0);
    }
    String output = restore(past, selection);
    assertThat(counters).allMatch(it -> totalOf(it, edge) == 1);

    addToEach(counters, 100);
    restore("--at=" + undoIn(restore(past, selection)), selection);
    assertThat(counters).as("the third run is undone").allMatch(it -> totalOf(it, edge) == 101);
    restore("--at=" + undoIn(output), selection);
    assertThat(counters).as("the first two are undone").allMatch(it -> totalOf(it, edge) == 11);
  }

  @Test
  void aRestoreHasSucceeded_andIsUndoneForAllButOneObject_theNextRunHasItsOwnMoment()
      throws IOException {
    List<Name> counters = IntStream.range(0, 40).mapToObj(_ -> Name.fresh("counter")).toList();
    List<String> names = counters.stream().map(it -> "counter/" + it.name()).toList();
    String all = "--objects-from=" + Files.write(work.resolve("all"), names);
    String most = "--objects-from=" + Files.write(work.resolve("most"), names.subList(0, 39));
    addToEach(counters, 1);
    String past = "--at=" + Instant.now();
    addToEach(counters, 10);
    restore("--at=" + undoIn(restore(past, all)), most);

    addToEach(counters, 100);
    String output = restore(past, all);
    assertThat(output).doesNotContain("Taking up");
    restore("--at=" + undoIn(output), most);
    assertThat(counters.subList(0, 39)).allMatch(it -> totalOf(it, edge) == 111);
  }

  /** Questions have no body, and pass. */
  private HttpServer proxyThatChangesOnly(Name object) throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] body = exchange.getRequestBody().readAllBytes();
            if (body.length == 0 || exchange.getRequestURI().getPath().contains(object.name())) {
              forward(exchange, body);
            }
          }
        });
    proxy.start();
    return proxy;
  }

  private void forward(HttpExchange exchange, byte[] body) throws IOException {
    var node =
        (HttpURLConnection) edge.url().resolve(exchange.getRequestURI()).toURL().openConnection();
    if (exchange.getRequestMethod().equals("POST")) {
      node.setDoOutput(true);
      node.getOutputStream().write(body);
    }
    byte[] answer = node.getInputStream().readAllBytes();
    exchange.sendResponseHeaders(200, answer.length);
    exchange.getResponseBody().write(answer);
  }

  @Test
  void aKeyedCallHasChangedNothing_aRestoreOfItsTypeLeavesTheObjectAlone() {
    Name register = Name.fresh("register");
    edge.insist(register.post("set", "{\"value\":1}").withKey(Keys.timed())).value();
    String past = "--at=" + Instant.now();
    edge.insist(register.post("cas", "{\"expect\":5,\"value\":6}").withKey(Keys.timed()));

    assertThat(restore(past, "--type=register")).contains("0 objects of the type");
  }

  @Test
  void aYjsRoomHasOnlyBeenSwept_aRestoreOfItsTypeLeavesItAlone_andTakesOneThatWasEdited() {
    Name swept = Name.fresh("yjs");
    Name edited = Name.fresh("yjs");
    // The author 1 puts the letter "a" into the text "t", and deletes it.
    String deletion = "{\"update\": \"AAEBAQAB\"}";
    for (Name room : List.of(swept, edited)) {
      edge.insist(room.post("edit", "{\"update\": \"AQEBAAQBAXQBYQA=\"}").withKey("a")).value();
    }
    edge.insist(swept.post("edit", deletion).withKey("b")).value();
    String past = "--at=" + Instant.now();
    edge.insist(edited.post("edit", deletion).withKey("b")).value();
    Call state = Call.of("GET", swept.adminPath() + "/state");
    Patience.await("the sweep").until(() -> edge.insist(state).body().contains("dropped-events"));

    assertThat(restore(past, "--type=yjs"))
        .contains("1 objects of the type", "Restored yjs/" + edited.name());
  }

  @Test
  void aBackupIsGivenTheArchivesPlace_itIsRefused_andAPlaceWithBothMustBeToldApart()
      throws IOException {
    addToEach(List.of(Name.fresh("counter")), 1);
    tenure.succeed("restore", archive, "--verify-only", "--at=" + Instant.now());
    assertThat(tenure.fail("backup", archive, urlOf(cluster))).contains("holds an archive");

    Path both = work.resolve("both");
    tenure.succeed("backup", both, urlOf(cluster));
    try (var folders = Files.list(archive)) {
      String id = "" + folders.filter(Files::isDirectory).findFirst().orElseThrow().getFileName();
      copy(archive.resolve(id), both);
    }
    assertThat(tenure.fail("restore", both, "--verify-only")).contains("both an archive and a");
    assertThat(tenure.fail("export", both, work.resolve("out"))).contains("both an archive and a");
    assertThat(tenure.succeed("restore", both, "--verify-only", "--at=backup"))
        .contains("The backup is sound");
  }

  private void copy(Path folder, Path into) {
    List<String> command = List.of("cp", "-r", "" + folder, "" + into);
    try (Program cp = Program.start(work.resolve("cp.log"), command)) {
      // It may miss a file that has just been replaced.
      cp.awaitExit();
    }
  }

  private void addToEach(List<Name> counters, long by) {
    counters.forEach(it -> edge.insist(add(it, by).withKey(Keys.timed())).value());
  }

  private String restore(String moment, String selection) {
    return tenure.succeed("restore", archive, moment, selection, urlOf(cluster));
  }
}
