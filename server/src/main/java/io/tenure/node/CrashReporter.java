package io.tenure.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.net.ReporterLink;
import io.tenure.wire.Death;
import io.tenure.wire.ReporterOrders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;

/**
 * A small process beside a host, which tells the other hosts what its {@link Will} says when it
 * ends. A host that has crashed or has no memory left can say nothing itself. Orders come on the
 * standard input, which the kernel closes when the host ends.
 */
public final class CrashReporter {
  /** A host that has failed waits for this process, which looks for that so often. */
  private static final long LOOK_MILLIS = 100;

  private static final long GRACE_MILLIS = 4000;

  private final Will will;
  private final ReporterLink link;
  private final CountDownLatch hostsEnd = new CountDownLatch(1);
  private volatile ReporterOrders orders;

  private CrashReporter(ReporterOrders first) throws IOException {
    orders = first;
    will = WillFiles.map(Path.of(first.getWillFile()));
    link = new ReporterLink(first.getTlsFolder());
  }

  public static void main(String[] args) throws IOException, InterruptedException {
    var done = new CompletableFuture<Void>();
    // A supervisor such as systemd signals this process just as the host has ended.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> done.completeOnTimeout(null, GRACE_MILLIS, MILLISECONDS).join()));
    try {
      ReporterOrders first = nextOrders();
      if (first != null) {
        new CrashReporter(first).watch();
      }
    } catch (NoSuchFileException _) {
      // The host has already stopped in order, and removed its will.
    } finally {
      done.complete(null);
    }
  }

  /** Null once the host has ended. */
  private static ReporterOrders nextOrders() {
    try {
      return ReporterOrders.parseDelimitedFrom(System.in);
    } catch (IOException _) {
      return null;
    }
  }

  private void followOrders() {
    for (ReporterOrders next = nextOrders(); next != null; next = nextOrders()) {
      orders = next;
    }
    hostsEnd.countDown();
  }

  private void watch() throws IOException, InterruptedException {
    Thread.ofPlatform().daemon().start(this::followOrders);
    // The news races the failover, so its classes are loaded now.
    var _ = death().toByteArray();
    Optional<CrashReport> crash = Optional.empty();
    for (boolean hasEnded = false; !hasEnded && crash.isEmpty(); crash = crashReport()) {
      hasEnded = hostsEnd.await(LOOK_MILLIS, MILLISECONDS) || will.hasCause();
    }
    crash.ifPresent(will::noteCrash);
    Death death = death();
    if (death.getSuspectsCount() > 0) {
      // The will stays for the host's next process, since no other host may be there to hear.
      link.tell(orders, death);
    } else {
      Files.deleteIfExists(Path.of(orders.getWillFile()));
    }
    will.noteTold();
  }

  private Optional<CrashReport> crashReport() {
    return orders.getCrashReportsList().stream()
        .flatMap(place -> CrashReport.in(Path.of(place), orders.getStartedMillis()).stream())
        .findFirst();
  }

  private Death death() {
    return will.death().setProcess(orders.getProcess()).setNode(orders.getNode()).build();
  }
}
