package io.tenure.runtime.script;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.flow.NodeBudget;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.Application;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.Environment;
import io.tenure.runtime.Jars;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.runtime.scheduling.Charges;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a bundle's effects and turns give their host, which this test stands in for. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ScriptOutcomesTest {
  private static final String PROJECT = "../typescript/test/ward";
  private static final String VISITOR =
      """
      public static final class Visitor extends io.tenure.api.DurableObject {
        public void sendNote(Object text) {
          object("patient", "other").send("note", java.util.Map.of("text", text));
        }
      }
      """;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Application application;
  private final ObjectType patient;
  private final Path folder;

  ScriptOutcomesTest(@TempDir Path folder) throws IOException, InterruptedException {
    this.folder = folder;
    this.application =
        Application.load(
            List.of(Projects.build(PROJECT), Jars.compile(folder, "Ward", VISITOR, "-parameters")));
    this.patient = application.type("patient").orElseThrow();
  }

  @AfterAll
  void endProcesses() {
    threads.shutdownNow();
    application.retireScripts();
  }

  @Test
  void aRunIsStoppedWhileItsProcessLoads_itsCodeDoesNotBegin() {
    var stopped =
        new EffectRun.Progress() {
          @Override
          public void emit(ByteString json) {}

          @Override
          public boolean isStopped() {
            return true;
          }
        };

    assertThat(run("text", "1", stopped).isAttempt()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"30, lengthOfNotes, 3000000", "0, longText, xxx", "0, countOfLongRows, 3"})
  void aTurnReadsOrReturnsMegabytes_itNeedsRoomInTheNodesBudget(
      int notes, String method, String answer) {
    assertThat(runWithBuffered(0, notes, method)).contains(answer);
    assertThat(runWithBuffered(64 << 20, notes, method)).isEqualTo("no room");
  }

  @Test
  void aTurnSendsMegabytesInManyStatements_itIsNotChargedForTheHostsCopies() {
    Runnable turn = () -> assertThat(runWithBuffered(0, 0, "sendManyTexts")).isEqualTo("\"sent\"");
    turn.run();

    assertThat(Charges.bytesFor(turn)).isLessThan(3_000_000);
  }

  @Test
  void aTurnQueriesMegabytes_itIsNotChargedForDecodingThem() {
    Runnable turn = () -> assertThat(runWithBuffered(0, 0, "countOfLongRows")).isEqualTo("3");
    turn.run();

    assertThat(Charges.bytesFor(turn)).isLessThan(2_000_000);
  }

  private String runWithBuffered(long bytes, int notes, String method) {
    Turn turn = Turn.onEmptyState();
    var note =
        new Arguments(
            ByteString.copyFromUtf8("{\"text\":\"" + "x".repeat(100_000) + "\"}"),
            /* fromQuery= */ false);
    for (int i = 0; i < notes; i++) {
      var _ = patient.newInstance("patient/x").run("note", note, turn);
    }
    var node = new NodeBudget(256 << 20);
    node.count(() -> bytes);
    var none = new Arguments(ByteString.copyFromUtf8("{}"), /* fromQuery= */ false);
    turn.runWithin(node.new Claim());
    Outcome outcome = patient.newInstance("patient/x").run(method, none, turn);
    return turn.lackedRoom() ? "no room" : ((Outcome.Returned) outcome).json().toStringUtf8();
  }

  @Test
  void anEffectsProcessIsKilled_thatIsNoAttempt() {
    assertThat(run("die", "0", _ -> {}).isAttempt()).isFalse();
  }

  @Test
  void anEffectHasEndedAProcessBefore_itsNextRunsAbortNoOthers()
      throws InterruptedException, IOException {
    assertThat(run("abort", "0", _ -> {})).isInstanceOf(Outcome.Failed.class);
    Path signal = folder.resolve("signal");
    var starts = new Semaphore(0);
    CompletableFuture<Outcome> bystander =
        CompletableFuture.supplyAsync(
            () -> run("await-file", "\"%s\"".formatted(signal), _ -> starts.release()), threads);
    starts.acquire();

    assertThat(run("abort", "0", _ -> {})).isInstanceOf(Outcome.Failed.class);
    Files.createFile(signal);

    assertThat(bystander.join()).isInstanceOf(Outcome.Returned.class);
    assertThat(starts.availablePermits()).as("further starts").isZero();
  }

  @Test
  void anotherEffectEndsTheProcess_aBystandersHostHearsThatItStartsAgain() throws Exception {
    Application own = application.copyFor(Environment.EMPTY);
    ObjectType type = own.type("patient").orElseThrow();
    List<String> heard = new CopyOnWriteArrayList<>();
    var progress =
        new EffectRun.Progress() {
          @Override
          public void emit(ByteString json) {
            heard.add("start");
          }

          @Override
          public void startsAgain() {
            heard.add("again");
          }
        };
    Path signal = folder.resolve("after-eviction");
    var waiting =
        new Outgoing.Effect(
            "k", "await-file", ByteString.copyFromUtf8('"' + signal.toString() + '"'));
    var harmful = new Outgoing.Effect("k", "abort", ByteString.copyFromUtf8("0"));
    try {
      Future<Outcome> bystander =
          threads.submit(() -> type.runEffect(new EffectRun("patient/x", waiting, 1, progress)));
      Awaitility.await().forever().until(() -> !heard.isEmpty());

      var _ = type.runEffect(new EffectRun("patient/x", harmful, 1, _ -> {}));
      Files.createFile(signal);

      assertThat(bystander.get()).isInstanceOf(Outcome.Returned.class);
      assertThat(heard).containsExactly("start", "again", "start");
    } finally {
      own.retire();
    }
  }

  @Test
  void aResultIsFarTooLarge_itsEffectFailsAlone() {
    assertThat(run("text", "40000000", _ -> {}).toString()).contains("Failed", "larger than 2 MiB");
    assertThat(run("text", "1", _ -> {})).isInstanceOf(Outcome.Returned.class);
  }

  @Test
  void aNinthEffectComputes_itIsStoppedWithoutHavingFailed() {
    try (var own = Executors.newVirtualThreadPerTaskExecutor()) {
      var first = new CompletableFuture<Outcome>();
      for (int i = 0; i < 9; i++) {
        own.execute(() -> first.complete(run("compute", "0", _ -> {})));
      }
      Outcome outcome = first.join();
      own.shutdownNow();

      assertThat(outcome).isEqualTo(Outcome.notRun("too many effects compute without a pause"));
    }
  }

  @Test
  void theHostTakesNoEvents_effectsWaitInTheirProcess() throws IOException {
    Path sent = Files.createDirectory(folder.resolve("sent"));
    var takesEvents = new CountDownLatch(1);
    List<CompletableFuture<Outcome>> floods =
        IntStream.range(0, 6)
            .mapToObj(i -> "\"%s/%d\"".formatted(sent, i))
            .map(
                file ->
                    CompletableFuture.supplyAsync(
                        () -> run("flood", file, _ -> takesEvents.await()), threads))
            .toList();

    Awaitility.await("the pipe to stand still")
        .atMost(Duration.ofMinutes(2))
        .until(() -> isReaderWaiting() || sent.toFile().list().length == floods.size());
    String[] whollySent = sent.toFile().list();
    takesEvents.countDown();

    assertThat(whollySent).as("floods of 12 MB that the host holds").hasSize(2);
    assertThat(floods).allMatch(it -> it.join() instanceof Outcome.Returned);
  }

  @Test
  void aMessageFitsItsSendersBundle_itMayWaitForItsReceiversCode() {
    assertThat(messageOf("patient", "{\"text\": \"a\"}").fitsOwnJar()).isTrue();
    assertThat(messageOf("patient", "{\"text\": 5}").fitsOwnJar()).isFalse();
  }

  @Test
  void aMessageFromJavaFitsTheBundleBesideIt_itMayWait() {
    assertThat(messageOf("visitor", "{\"text\": \"a\"}").fitsOwnJar()).isTrue();
    assertThat(messageOf("visitor", "{\"text\": 5}").fitsOwnJar()).isFalse();
  }

  private Outgoing.Message messageOf(String type, String json) {
    Turn turn = Turn.onEmptyState();
    var arguments = new Arguments(ByteString.copyFromUtf8(json), /* fromQuery= */ false);
    ObjectType.Instance sender = application.type(type).orElseThrow().newInstance(type + "/x");
    assertThat(sender.run("sendNote", arguments, turn)).isInstanceOf(Outcome.Returned.class);
    return (Outgoing.Message) turn.posted().getFirst();
  }

  private static boolean isReaderWaiting() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(it -> it.getKey().getState() == Thread.State.WAITING)
        .flatMap(it -> Stream.of(it.getValue()))
        .anyMatch(frame -> frame.getMethodName().equals("awaitRoomFor"));
  }

  private Outcome run(String name, String input, EffectRun.Progress progress) {
    var effect = new Outgoing.Effect("key", name, ByteString.copyFromUtf8(input));
    return patient.runEffect(new EffectRun("patient/x", effect, 1, progress));
  }
}
