package io.tenure.node;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.tenure.app.Application;
import io.tenure.app.Heap;
import io.tenure.app.HostLoop;
import io.tenure.cluster.Context;
import io.tenure.host.Host;
import io.tenure.host.MemoryBudget;
import io.tenure.host.Switchboard;
import io.tenure.loop.Loop;
import io.tenure.net.Mailbox;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The host role: one {@link Host} on each of its loops. */
final class HostLoops {
  private static final Logger log = LoggerFactory.getLogger(HostLoops.class);

  private record Running(Host host, Loop loop) {}

  private final Application types;
  private final List<Running> running = new ArrayList<>();

  HostLoops(
      NodeOptions options,
      Application types,
      Heap heap,
      MeterRegistry meters,
      BiFunction<Loop, MeterRegistry, Context> contexts) {
    this.types = types;
    var rollCall = new RollCall(options.hostThreads);
    for (int i = 0; i < options.hostThreads; i++) {
      int number = i;
      var loop = new HostLoop("host-" + number);
      Context context = contexts.apply(loop, tagged(meters, number));
      var memory =
          new MemoryBudget(
              () -> options.objectBytes() / options.hostThreads,
              heap.crowding(),
              heap::turnsMustWait);
      Host host =
          CompletableFuture.supplyAsync(
                  () -> new Host(context, types::type, loop, options.idleRelease, memory), loop)
              .join();
      running.add(new Running(host, loop));
      loop.every(Duration.ofSeconds(1), () -> rollCall.answer(number));
    }
    heap.asLastResort(this::reloadCode);
  }

  Receiver newReceiver() {
    return new Switchboard(running.stream().map(it -> new Mailbox(it.loop(), it.host())).toList());
  }

  Optional<String> obstacle() {
    return running.stream().flatMap(it -> it.host().obstacle().stream()).findFirst();
  }

  private void reloadCode() {
    log.error("The heap stays nearly full. Reloading the object code, in case it leaks");
    types.reload();
    running.forEach(it -> CompletableFuture.runAsync(it.host()::dropInstances, it.loop()).join());
    Application.forgetOldClasses();
  }

  private static MeterRegistry tagged(MeterRegistry meters, int number) {
    var tagged = new CompositeMeterRegistry().add(meters);
    tagged.config().commonTags("loop", Integer.toString(number));
    return tagged;
  }
}
