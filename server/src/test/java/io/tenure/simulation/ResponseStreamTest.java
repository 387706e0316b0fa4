package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.edge.Code;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.StreamCalls.Piece;
import io.tenure.payload.StreamCalls.Sequel;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.outgoing.EffectRun;
import io.tenure.wire.Batch;
import io.tenure.wire.Operations;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The host's side of a response that an effect writes. The test plays the effect and the edge. */
class ResponseStreamTest {
  private static final String X = "printer/x";
  private static final ByteString LARGE = ByteString.copyFrom(new byte[1 << 20]);

  public static final class Printer extends DurableObject {
    record Print() implements Effect {
      @Override
      public Object run(Context context) {
        throw new AssertionError("the test runs in its place");
      }
    }

    private final Cell<Long> jobs = cell("jobs", 0L);

    private final Cell<Boolean> isJammed = cell("isJammed", false);

    public void jam(boolean is) {
      isJammed.set(is);
    }

    public String print() {
      return streamOf(startEffect(new Print()), "text/plain").streamedEffect().orElseThrow();
    }

    public void count() {
      jobs.update(it -> it + 1);
    }

    public void cancel(String key) {
      cancelEffect(key);
    }

    @Override
    protected void onEffect(EffectResult result) {
      if (isJammed.get()) {
        throw new IllegalStateException("the paper is jammed");
      }
      count();
    }
  }

  private final Workbench bench = new Workbench(1, Printer.class);
  private final World world = bench.world;
  private final Queue<Runnable> threads = new ArrayDeque<>();
  private final List<Piece> pieces = new ArrayList<>();
  private final String key;
  private final RoomMember seat;
  private Consumer<EffectRun.Progress> effect;
  private Outcome outcome = new Outcome.Returned(ByteString.copyFromUtf8("null"));

  ResponseStreamTest() {
    ObjectType type = bench.types.type("printer").orElseThrow();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (arguments != null && arguments[0] instanceof EffectRun run) {
            effect.accept(run.progress());
            return outcome;
          }
          return method.invoke(type, arguments);
        };
    Object played =
        Proxy.newProxyInstance(
            getClass().getClassLoader(), new Class<?>[] {ObjectType.class}, handler);
    bench.cluster.otherTypes = _ -> Optional.of((ObjectType) played);
    bench.cluster.effectThreads =
        task -> {
          threads.add(task);
          return () -> {};
        };
    key = bench.call(X, "print", Map.of()).asString();
    seat = takeSeat();
  }

  @Test
  void aCommitIsHeldUp_neitherALaterPieceNorTheEndLeavesBeforeIt() {
    assertThat(credit(seat, 100)).isEqualTo(Code.OK);

    runEffect(
        host -> {
          holdCommits(true);
          bench.send(X, "count", Map.of(), "", _ -> {});
          world.runFor(200);
          var _ = host.write(ByteString.copyFromUtf8("text"));
          world.runFor(300);
          assertThat(pieces).isEmpty();
          holdCommits(false);
          world.runFor(2000);
          assertThat(pieces).hasSize(1);
          holdCommits(true);
        });
    world.runFor(500);
    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.MORE);
    holdCommits(false);
    world.runFor(2000);

    assertThat(pieces.getLast()).isEqualTo(new Piece(4, ByteString.EMPTY, Sequel.END));
  }

  @Test
  void theReaderGivesLittleCredit_itGetsNoMore_andTheEffectWaits() {
    credit(seat, 1000);

    runEffect(
        host -> {
          CompletableFuture<Boolean> write = host.write(LARGE);
          world.runFor(5000);
          assertThat(receivedBytes()).isEqualTo(1000);
          assertThat(write).isNotDone();
          credit(seat, LARGE.size());
          world.runFor(5000);
          assertThat(write).isCompletedWithValue(true);
        });

    assertThat(receivedBytes()).isEqualTo(LARGE.size());
  }

  @Test
  void theReadersEdgeFallsSilent_theEffectIsToldAndGoesOn() {
    credit(seat, 1000);

    runEffect(
        host -> {
          CompletableFuture<Boolean> write = host.write(LARGE);
          world.runFor(35_000);
          assertThat(write).isCompletedWithValue(false);
        });
  }

  @Test
  void theEffectHasEndedBeforeItsReaderAsks_thatOneAloneGetsTheWholeBody() {
    runEffect(host -> host.write(ByteString.copyFromUtf8("text")).isDone());
    world.runFor(5000);

    assertThat(credit(seat, 2)).isEqualTo(Code.OK);
    assertThat(credit(takeSeat(), 100)).isEqualTo(Code.NOT_FOUND);
    credit(seat, 100);
    assertThat(receivedBytes()).isEqualTo(4);
    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.END);
  }

  @Test
  void attemptsFail_onlyOneThatHasWrittenBreaksTheResponseOff() {
    credit(seat, 100);
    outcome = new Outcome.Failed("the model is busy");

    runEffect(_ -> {});
    world.runFor(500);
    assertThat(pieces).isEmpty();
    runEffect(host -> host.write(ByteString.copyFromUtf8("half")).isDone());
    world.runFor(500);

    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.BREAK);
  }

  @Test
  void aScriptLosesItsProcessAndStartsAgain_theResponseIsBrokenOffAndRepeatsNothing() {
    credit(seat, 100);

    runEffect(
        host -> {
          var _ = host.write(ByteString.copyFromUtf8("text"));
          host.startsAgain();
          var _ = host.write(ByteString.copyFromUtf8("text"));
        });
    world.runFor(1000);

    assertThat(receivedBytes()).isEqualTo(4);
    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.BREAK);
  }

  @Test
  void theEffectIsCancelled_theResponseIsBrokenOff() {
    credit(seat, 100);

    runEffect(_ -> bench.call(X, "cancel", Map.of("key", key)));
    world.runFor(1000);

    assertThat(pieces).extracting(Piece::sequel).containsExactly(Sequel.BREAK);
  }

  @Test
  void onEffectKeepsThrowing_theResponseIsBrokenOff() {
    credit(seat, 100);
    bench.call(X, "jam", Map.of("is", true));

    runEffect(host -> host.write(ByteString.copyFromUtf8("text")).isDone());
    world.runFor(25_000);

    assertThat(receivedBytes()).isEqualTo(4);
    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.BREAK);
  }

  @Test
  void onEffectThrowsForAMoment_theResponseEndsProperly() {
    credit(seat, 100);
    bench.call(X, "jam", Map.of("is", true));

    runEffect(host -> host.write(ByteString.copyFromUtf8("text")).isDone());
    world.runFor(2000);
    bench.call(X, "jam", Map.of("is", false));
    world.runFor(10_000);

    assertThat(pieces.getLast().sequel()).isEqualTo(Sequel.END);
  }

  private void holdCommits(boolean areHeld) {
    bench.cluster.network.loses =
        message ->
            areHeld
                && message instanceof Batch batch
                && Operations.of(batch).stream().anyMatch(Operations.Step::isCommit);
  }

  private int receivedBytes() {
    return pieces.stream().mapToInt(piece -> piece.bytes().size()).sum();
  }

  private void runEffect(Consumer<EffectRun.Progress> code) {
    effect = code;
    for (int waits = 0; threads.isEmpty() && waits < 100; waits++) {
      world.runFor(100);
    }
    threads.remove().run();
  }

  private Code credit(RoomMember reader, long upToOffset) {
    List<Result> results = new ArrayList<>();
    var credit =
        new StreamCalls.Credit(key, HexFormat.fromHexDigitsToLong(reader.id()), upToOffset);
    reader.call(StreamCalls.READ, credit.encode(), "", results::add);
    world.runFor(1000);
    return results.getFirst().code();
  }

  private RoomMember takeSeat() {
    RoomMember member =
        bench
            .cluster
            .laneOf(bench.cluster.edges.getFirst())
            .join(X, "", OptionalLong.empty(), new Reader());
    world.runFor(1000);
    return member;
  }

  private final class Reader implements Subscriber {
    @Override
    public void message(ByteString piece) {
      pieces.add(Piece.in(piece));
    }

    @Override
    public boolean isResponse() {
      return true;
    }

    @Override
    public boolean isReady() {
      return true;
    }

    @Override
    public void refused(Result why) {
      throw new AssertionError(why.toString());
    }

    @Override
    public void joined(long number) {}

    @Override
    public void event(Event event) {}

    @Override
    public void reset(long number) {}

    @Override
    public void stranded() {}
  }
}
