package io.tenure.raft;

import io.tenure.group.Machine;
import io.tenure.kv.DiskException;
import io.tenure.raft.election.Incarnations;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Receiver;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica running. After a failure it closes, runs a {@link Salvage} if its files may be
 * damaged, and starts again, through the gate like any other start. Any thread may call it, without
 * blocking.
 */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofSeconds(4).toNanos();
  private static final int FAILURES_RAISING_DOUBT = 3;
  private static final int REST_PER_SEARCH = 10;
  private static final String KEEPS_FAILING =
      "It has failed again and again, and has only just started.";

  private final ReplicaLoop loop;
  private final Inbox inbox;
  private final ReplicaContext context;
  private final Receiver machine;
  private final AtomicReference<Placement> placement;
  private final RandomGenerator nonces = new SecureRandom();
  private final CompletableFuture<Void> stopped = new CompletableFuture<>();
  private volatile ReplicaStatus status;
  private volatile boolean isReadyToStop;
  private volatile ScrubMark lastScrub = ScrubMark.UNKNOWN;
  private Engine engine;
  private RunningReplica member;
  private long startedNanos;
  private int failuresInARow;
  private boolean hasDiskFailed;
  private long nextSearchNanos;
  private long pauseNanos = FIRST_PAUSE_NANOS;

  /**
   * @param folderIsFree completes once an earlier replica of the group has let go of the folder
   */
  Replica(
      NodeResources shared,
      Placement placement,
      Path folder,
      Machine.Factory machines,
      CompletableFuture<Void> folderIsFree) {
    int group = placement.group();
    this.placement = new AtomicReference<>(placement);
    loop = new ReplicaLoop(shared.raftLoop(), shared.background());
    nextSearchNanos = loop.nanoTime();
    inbox = new Inbox(loop, shared.inboxBudget(), loop::hasWorkAside);
    var runner = new MachineRunner(shared.machineLoops(), shared.inboxBudget());
    ReplicaId self = placement.replicaOn(shared.node());
    context =
        new ReplicaContext(
            shared,
            group,
            self,
            new Incarnations(self, nonces),
            folder,
            loop,
            machines,
            runner,
            new AtomicLong(),
            new AtomicLong());
    machine = new DiskNotices(context);
    waitingFor("Opening its files.", false);
    loop.executeAside(
        () -> {
          folderIsFree.join();
          start();
        });
  }

  int number() {
    return context.self().number();
  }

  Receiver machine() {
    return machine;
  }

  ReplicaStatus status() {
    return status;
  }

  boolean isReadyToStop() {
    return isReadyToStop;
  }

  ScrubMark lastScrub() {
    return lastScrub;
  }

  void place(Placement newer) {
    placement.updateAndGet(known -> known.updatedBy(newer));
  }

  void receive(String peer, RaftMessage message) {
    inbox.offer(message, () -> whileRunning(() -> member.receive(peer, message)));
  }

  void linkLost(String peer) {
    loop.execute(() -> whileRunning(() -> engine.raft.linkLost(peer)));
  }

  CompletableFuture<List<String>> nodesAtStake() {
    return ask(() -> member.nodesAtStake(), List.of());
  }

  /** Completes with whether the gate was holding the replica back. */
  CompletableFuture<Boolean> vouch(Set<String> givenUp) {
    return ask(() -> member.vouch(givenUp), false);
  }

  private <T> CompletableFuture<T> ask(Supplier<T> question, T unlessRunning) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    loop.execute(
        () -> {
          whileRunning(() -> answer.complete(question.get()));
          answer.complete(unlessRunning);
        });
    return answer;
  }

  CompletableFuture<Void> stop() {
    loop.executeAside(
        () -> {
          try {
            closeEngine();
            context.runner().close();
          } finally {
            inbox.close();
            loop.close();
            stopped.complete(null);
          }
        });
    return stopped;
  }

  private void start() {
    FailureLatch latch = new FailureLatch(cause -> loop.executeAside(() -> recover(cause)));
    startedNanos = loop.nanoTime();
    checkWrites();
    try {
      ReplicaFolders.requireNotRetired(context.folder());
      context.shared().migration().run(context.folder());
      Divergence.throwIfRecordedIn(context.folder());
      ReplicaFolders.deleteUnfinishedCopiesIn(context.folder());
      engine = new Engine(context, latch, placement.get().timeouts().electionNanos());
      engine.start(placement.get().wantedVoters(), nonces.nextLong());
      member = new RunningReplica(engine, placement::get, nonces.nextLong());
      tick(latch);
    } catch (IOException | RuntimeException e) {
      latch.blow(e);
    }
  }

  /** A running replica has this done at every tick, but on a full disk none may run for long. */
  private void checkWrites() {
    if (failuresInARow > 0) {
      context.shared().writeCheck().tick(loop.nanoTime(), context.shared().background());
    }
  }

  private void tick(FailureLatch latch) {
    if (!latch.isBlown()) {
      whileRunning(
          () -> {
            loop.nextTick(member.tick(), () -> tick(latch));
            status = presentStatus();
            isReadyToStop = member.isReadyToStop();
            engine.scrubber.tick(isUpToDate());
            lastScrub = engine.scrubber.mark();
          });
    }
  }

  /** A replica that has lost its vote for its disk gets no entries, and so may never fail. */
  private ReplicaStatus presentStatus() {
    ReplicaStatus own = keepsFailing() ? member.status().inDoubt(KEEPS_FAILING) : member.status();
    return !own.admitted() && context.cannotSave()
        ? own.inDoubt("Its disk is full, or takes no writes. " + own.waitingFor())
        : own;
  }

  private boolean isUpToDate() {
    return status.admitted()
        && status.waitingFor().isEmpty()
        && !status.leader().isEmpty()
        && status.catchUp().isEmpty();
  }

  /** On a full disk it looks well after every start, until it has to write. */
  private boolean keepsFailing() {
    return failuresInARow >= FAILURES_RAISING_DOUBT && !hasRunForLong();
  }

  private boolean hasRunForLong() {
    return loop.nanoTime() - startedNanos > 2 * LONGEST_PAUSE_NANOS;
  }

  private void whileRunning(Runnable work) {
    if (member != null) {
      engine.run(work);
    }
  }

  private void recover(Throwable cause) {
    if (cause instanceof Divergence) {
      waitingFor(cause.getMessage(), true);
      LOG.error("Group {}: {}", context.group(), cause.getMessage());
      closeEngine();
      return;
    }
    boolean mayBeDamaged = cause instanceof DiskException disk && disk.isDamage();
    String why = cause instanceof DiskException ? cause.getMessage() : cause.toString();
    waitingFor(
        mayBeDamaged
            ? "Its files may be damaged (%s). It is checking them.".formatted(why)
            : "It failed (%s), and will try again.".formatted(why),
        true);
    boolean isOfTheDisk = cause instanceof DiskException || cause instanceof IOException;
    if (isOfTheDisk) {
      LOG.error("Group {}: {}", context.group(), status.waitingFor());
    } else {
      LOG.error("Group {}: {}", context.group(), status.waitingFor(), cause);
    }
    context.shared().writeCheck().doubt();
    boolean ranForLong = hasRunForLong();
    failuresInARow = ranForLong ? 1 : failuresInARow + 1;
    checkWrites();
    pauseNanos = ranForLong ? FIRST_PAUSE_NANOS : Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
    boolean mayHaveBadSectors = (mayBeDamaged || isOfTheDisk) && isSearchOfSectorsDue();
    hasDiskFailed |= mayBeDamaged || isOfTheDisk;
    if ((mayBeDamaged || isOfTheDisk) && member != null) {
      engine.saveTable();
    }
    closeEngine();
    boolean hadBadSectors = mayHaveBadSectors && replaceUnreadableFiles();
    if (mayBeDamaged || hadBadSectors) {
      salvage();
    }
    loop.after(pauseNanos, () -> loop.aside(this::start));
  }

  /** A search reads every file, so one failure is not enough, and searches are kept rare. */
  private boolean isSearchOfSectorsDue() {
    return hasDiskFailed && !context.cannotSave() && loop.nanoTime() - nextSearchNanos >= 0;
  }

  /** Returns whether there were any. */
  private boolean replaceUnreadableFiles() {
    long begunNanos = loop.nanoTime();
    try {
      List<Path> replaced = new BadSectors(context.folder()).replaceFiles();
      replaced.forEach(
          file -> LOG.error("Group {}: {} has sectors that cannot be read", context.group(), file));
      return !replaced.isEmpty();
    } catch (IOException | UncheckedIOException e) {
      LOG.error("Group {}: could not read its files: {}", context.group(), e.toString());
      return false;
    } finally {
      nextSearchNanos = loop.nanoTime() + REST_PER_SEARCH * (loop.nanoTime() - begunNanos);
    }
  }

  private void salvage() {
    try {
      if (Salvage.run(context.shared().rocks(), context.folder())) {
        LOG.warn("Group {}: it goes on from its own files", context.group());
      } else {
        LOG.error("Group {}: it has set damaged files aside, and needs its peers", context.group());
      }
    } catch (IOException | RuntimeException e) {
      LOG.error("Group {}: could not check its files: {}", context.group(), e.toString());
    }
  }

  private void closeEngine() {
    member = null;
    if (engine != null) {
      engine.close();
      engine = null;
    }
  }

  private void waitingFor(String what, boolean isFailing) {
    isReadyToStop = true;
    long made = context.checkpoints().get();
    long installed = context.checkpointsInstalled().get();
    status =
        new ReplicaStatus(
            context.group(),
            false,
            what,
            "",
            0,
            List.of(),
            0,
            0,
            made,
            installed,
            Optional.empty(),
            isFailing);
  }
}
