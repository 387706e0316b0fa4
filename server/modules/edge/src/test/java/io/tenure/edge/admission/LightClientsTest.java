package io.tenure.edge.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.edge.Answerable;
import io.tenure.edge.Client;
import io.tenure.flow.ByteBudget;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.CallBody;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Reply;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * An object is offered five times what it serves, by hogs that take their connections in turn and
 * retry a refusal at once. Twenty light clients call it too, and never retry.
 */
class LightClientsTest {
  private static final CallBody CALL = CallBody.of("counter/x", "add", "", ByteString.EMPTY);
  private static final int ATTEMPTS = 5;

  private final ManualLoop loop = new ManualLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final AdmissionController admission =
      new AdmissionController(
          new Context(
              NodeInfo.getDefaultInstance(),
              Address.edgeLane("edge", 0),
              loop,
              (_, _) -> {},
              random,
              () -> Layout.NONE,
              new SimpleMeterRegistry()),
          _ -> null,
          new ByteBudget(0, 64 << 20, 64 << 20).newLimiter());

  private final Queue<Client> idleHogs = new ArrayDeque<>();
  private final Queue<Runnable> atObject = new ArrayDeque<>();
  private int lightServed;
  private int lightRefused;

  @ParameterizedTest
  @CsvSource({"8, 2000", "8, 4000", "4, 4000", "4, 8000"})
  void hogsRotateThroughTheirConnections_lightClientsAreStillServed(
      int millisPerCall, int connections) {
    Stream.generate(Client::new).limit(connections).forEach(idleHogs::add);
    List<Client> light = Stream.generate(Client::new).limit(20).toList();

    for (int millis = 0; millis < 60_000; millis++) {
      loop.runFor(1);
      if (millis % millisPerCall == 0) {
        serveOne();
        for (int i = 0; i < 5 && !idleHogs.isEmpty(); i++) {
          hog(idleHogs.remove(), ATTEMPTS);
        }
      }
      if (millis == 20_000) {
        lightServed = 0;
        lightRefused = 0;
      }
      if (millis % 100 == 0) {
        call(
            light.get(random.nextInt(light.size())),
            isServed -> {
              lightServed += isServed ? 1 : 0;
              lightRefused += isServed ? 0 : 1;
            });
      }
    }

    assertThat(100 * lightServed / (lightServed + lightRefused)).isGreaterThanOrEqualTo(95);
  }

  private void hog(Client client, int attemptsLeft) {
    call(
        client,
        isServed -> {
          if (isServed || attemptsLeft == 1) {
            idleHogs.add(client);
          } else {
            loop.after(MILLISECONDS.toNanos(5), () -> hog(client, attemptsLeft - 1));
          }
        });
  }

  private void call(Client client, Consumer<Boolean> whenOver) {
    long startedNanos = loop.nanoTime();
    Answerable admitted = admission.admit(client, CALL, 0, (_, _) -> whenOver.accept(true));
    if (admitted == null) {
      admission.addWaiting(
          admission.beginWait(client, CALL.object(), "add", "", () -> {}),
          WaitingCall.of(100, () -> call(client, whenOver), _ -> whenOver.accept(false)));
    } else {
      atObject.add(
          () -> {
            // The object aims at 25 waiting calls.
            Reply reply = Reply.newBuilder().setObjectPressure(1 + 4 * atObject.size()).build();
            admission.answered(CALL, startedNanos, "host", reply);
            admitted.answer(0, null);
          });
    }
  }

  private void serveOne() {
    if (!atObject.isEmpty()) {
      atObject.remove().run();
    }
  }
}
