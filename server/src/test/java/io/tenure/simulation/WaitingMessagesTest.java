package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.wire.Call;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Outboxes hold several times as much as their hosts have memory for. */
class WaitingMessagesTest {
  private static final int SENDERS = 12;

  public static final class Uploader extends DurableObject {
    record Scan(String file) implements Effect {
      @Override
      public Integer run(Context context) {
        return file.length();
      }
    }

    private final Cell<Long> bytes = cell("bytes", 0L);

    public void upload(String to, int files, int size) {
      for (int i = 0; i < files; i++) {
        object(Uploader.class, to).send(Uploader::index, "x".repeat(size));
      }
    }

    public void index(String file) {
      if (name().equals("refuser")) {
        throw new Rejected("no");
      }
      bytes.update(n -> n + file.length());
    }

    @Override
    protected void onUndelivered(Undelivered message) {
      bytes.update(n -> n + message.argument("file", String.class).length());
    }

    public void scan(int files, int size) {
      for (int i = 0; i < files; i++) {
        startEffect(new Scan("x".repeat(size)));
      }
    }

    @Override
    protected void onEffect(EffectResult result) {
      int length = ((Scan) result.effect()).file.length();
      bytes.update(n -> n + length + result.value().as(Integer.class));
    }

    @ReadOnly
    public long bytes() {
      return bytes.get();
    }
  }

  private final Workbench bench = new Workbench(1, Uploader.class);

  @BeforeEach
  void leaveLittleMemory() {
    bench.cluster.objectBytes = 1 << 20;
    bench.cluster.network.loses =
        it ->
            it instanceof Call call && call.getObject().equals("uploader/far") && call.hasOrigin();
  }

  @ParameterizedTest
  @CsvSource({"10, 50000", "1000, 10"})
  void receiverIsAwayAndTheSendersFailOver_othersAreServed_andEverythingArrivesAfterwards(
      int files, int size) {
    for (int i = 0; i < SENDERS; i++) {
      upload("sender" + i, "far", files, size);
    }
    bench.cluster.hosts.getFirst().kill();
    bench.world.runFor(20_000);
    upload("other", "near", 3, size);
    bench.world.runFor(120_000);
    assertThat(bytesOf("near")).isEqualTo(3L * size);

    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(300_000);
    assertThat(bytesOf("far")).isEqualTo((long) SENDERS * files * size);
  }

  @Test
  void oneReceiverIsAway_theSameSendersOtherMessagesComeBackWhole_andItsEffectsRun() {
    // The sender itself needs room for a page of its outbox, which is 1 MiB.
    bench.cluster.objectBytes = 4 << 20;
    for (int i = 0; i < 12; i++) {
      upload("sender", "far", 10, 50_000);
    }
    upload("sender", "refuser", 10, 50_000);
    bench.call("uploader/sender", "scan", Map.of("files", 10, "size", 50_000));
    bench.world.runFor(120_000);

    assertThat(bytesOf("sender")).isEqualTo(30 * 50_000);
  }

  @Test
  void moreSendersWaitThanTheHostsHaveRoomFor_othersAreServed_andEverythingArrivesAfterwards() {
    bench.cluster.objectBytes = 30_000;
    int senders = 150;
    for (int i = 0; i < senders; i++) {
      bench.call("uploader/sender" + i, "upload", Map.of("to", "far", "files", 1, "size", 1));
    }
    bench.world.runFor(60_000);
    upload("other", "near", 3, 1);
    bench.world.runFor(10_000);
    assertThat(bytesOf("near")).isEqualTo(3);

    bench.cluster.network.loses = _ -> false;
    bench.world.runFor(120_000);
    assertThat(bytesOf("far")).isEqualTo(senders);
  }

  private void upload(String from, String to, int files, int size) {
    bench.call("uploader/" + from, "upload", Map.of("to", to, "files", files, "size", size));
    bench.world.runFor(2000);
  }

  private long bytesOf(String name) {
    return bench.call("uploader/" + name, "bytes", Map.of()).asLong();
  }
}
