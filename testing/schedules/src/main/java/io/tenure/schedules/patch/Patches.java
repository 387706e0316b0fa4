package io.tenure.schedules.patch;

import static io.tenure.schedules.patch.Patch.interceptMethod;
import static io.tenure.schedules.patch.Patch.redirectCalls;
import static io.tenure.schedules.patch.Patch.replaceMethod;
import static io.tenure.schedules.patch.Patch.substituteClass;
import static io.tenure.schedules.patch.Patch.unlockStaticMethods;
import static io.tenure.schedules.patch.Patch.watchMethod;

import io.netty.channel.local.LocalIoHandler;
import io.tenure.schedules.check.ReplicaHooks;
import io.tenure.schedules.cluster.DiskHooks;
import io.tenure.schedules.cluster.TrackedFile;
import io.tenure.schedules.jvm.Clock;
import io.tenure.schedules.jvm.JdkHooks;
import io.tenure.schedules.jvm.ThreadSubclasses;
import io.tenure.schedules.net.SimulatedChannel;
import io.tenure.schedules.net.SimulatedServerChannel;
import java.util.List;
import java.util.stream.Stream;

/**
 * Every way in which a simulated node differs from a real one. None changes a decision of the
 * server: they replace what lies below it, or only watch.
 */
final class Patches {
  private static final String ANY = ".*";
  private static final String SERVER = "io/tenure/.*";
  private static final String RAFT = "io/tenure/raft/";
  private static final String VIRTUAL_THREAD = "java/lang/VirtualThread";

  private Patches() {}

  static List<Patch> all() {
    return Stream.of(
            time(), threads(), turnThreads(), processes(), network(), disks(), observation())
        .flatMap(List::stream)
        .toList();
  }

  /** Clocks and entropy. The first change fixes the order in which {@code Set.of} iterates. */
  private static List<Patch> time() {
    String nanoTime = "java/lang/System.nanoTime";
    return List.of(
        redirectCalls("java/util/ImmutableCollections", nanoTime, jdk("returnConstant")),
        redirectCalls(ANY, nanoTime, Hook.of(Clock.class, "nanoTime")),
        redirectCalls(
            ANY, "java/lang/System.currentTimeMillis", Hook.of(Clock.class, "currentTimeMillis")),
        replaceMethod(VIRTUAL_THREAD, "schedule(", jdk("wakeAfter")),
        replaceMethod("java/security/SecureRandom", "nextBytes([B)", jdk("fillWithEntropy")),
        redirectCalls(SERVER, ".*MXBean.getProcessCpuTime", jdk("processCpuNanos")));
  }

  private static List<Patch> threads() {
    String newThread = "newThread(Ljava/lang/Runnable;)";
    Hook simulated = jdk("newThread");
    return List.of(
        replaceMethod("java/lang/ThreadBuilders$PlatformThreadBuilder", "unstarted(", simulated),
        replaceMethod("java/lang/ThreadBuilders$PlatformThreadFactory", newThread, simulated),
        replaceMethod("java/util/concurrent/Executors$DefaultThreadFactory", newThread, simulated),
        replaceMethod("io/netty/util/concurrent/DefaultThreadFactory", newThread, simulated),
        redirectCalls(SERVER, "java/util/concurrent/locks/Lock.lock\\(", jdk("lock")),
        watchMethod(RAFT + "ReplicaLoop", "perform(", jdk("perhapsPreempt")),
        watchMethod(RAFT + "Applier", "tryToStep(", jdk("perhapsPreempt")),
        watchMethod("java/lang/Thread", "start(", jdk("refuseRealThread")),
        replaceMethod(VIRTUAL_THREAD, "unblockVirtualThreads(", jdk("doNothing")),
        replaceMethod(VIRTUAL_THREAD, "parkOnCarrierThread(", jdk("refuseToBlockScheduler")));
  }

  /** A host runs its loops on threads of a class of its own. */
  private static List<Patch> turnThreads() {
    String scheduling = "io/tenure/runtime/scheduling/";
    return List.of(
        redirectCalls(
            scheduling + ANY,
            scheduling + "TurnThread.start\\(",
            Hook.of(ThreadSubclasses.class, "start")),
        replaceMethod(
            scheduling + "TurnThread", "current(", Hook.of(ThreadSubclasses.class, "current")));
  }

  /** What a real process has to itself, and simulated ones would otherwise share. */
  private static List<Patch> processes() {
    return List.of(
        redirectCalls(SERVER, "java/lang/System.exit", jdk("exit")),
        redirectCalls(SERVER, "java/lang/Runtime.halt", jdk("halt")),
        redirectCalls(SERVER, "java/lang/Runtime.addShutdownHook", jdk("addShutdownHook")),
        redirectCalls(SERVER, "java/lang/Runtime.removeShutdownHook", jdk("removeShutdownHook")),
        unlockStaticMethods(SERVER),
        interceptMethod(
            "java/util/concurrent/ThreadPoolExecutor", "execute(", jdk("runOnNewThread")),
        replaceMethod(
            "java/util/concurrent/ForkJoinPool",
            "execute(Ljava/lang/Runnable;)",
            jdk("startThread")),
        replaceMethod("java/util/concurrent/CompletableFuture", "arrangeTimeout(", jdk("timeOut")),
        redirectCalls(
            SERVER,
            ".*/CompletableFuture.delayedExecutor\\(JLjava/util/concurrent/TimeUnit;\\)",
            jdk("delayedExecutor")));
  }

  /** With Netty's native transport turned off, these are what the server asks for. */
  private static List<Patch> network() {
    String nio = "io/netty/channel/socket/nio/";
    return List.of(
        substituteClass(SERVER, nio + "NioSocketChannel", SimulatedChannel.class),
        substituteClass(SERVER, nio + "NioServerSocketChannel", SimulatedServerChannel.class),
        redirectCalls(
            SERVER,
            ".*/NioIoHandler.newFactory\\(\\)",
            Hook.of(LocalIoHandler.class, "newFactory")));
  }

  private static List<Patch> disks() {
    return List.of(
        redirectCalls(SERVER, ".*/FileChannel.force", Hook.of(DiskHooks.class, "sync")),
        redirectCalls(SERVER, ".*/FileChannel.open\\(", Hook.of(DiskHooks.class, "openFile")),
        redirectCalls(
            "io/tenure/raft/log/RecordWriter.*",
            ".*/FileChannel.write\\(",
            Hook.of(DiskHooks.class, "write")),
        substituteClass("io/tenure/raft/.*", "java/io/RandomAccessFile", TrackedFile.class),
        redirectCalls(SERVER, "org/rocksdb/RocksDB.open\\(", Hook.of(DiskHooks.class, "openTable")),
        redirectCalls(
            SERVER,
            "org/rocksdb/Checkpoint.create\\(",
            Hook.of(DiskHooks.class, "checkpointOnceIdle")));
  }

  private static List<Patch> observation() {

    return List.of(
        // A machine may wrap others, and only the outermost is audited.
        redirectCalls(
            "io/tenure/raft/Applier", ".*/Machine\\$Factory.create", replica("createMachine")),
        watchMethod("io/tenure/node/Node", "handOver(", replica("stopsInOrder")),
        watchMethod(RAFT + "Applier", "start(", replica("opens")),
        watchMethod(RAFT + "RunningReplica", "admitIfReady(", replica("consultsGate")),
        watchMethod(RAFT + "core/Raft", "close(", replica("closes")),
        watchMethod(RAFT + "core/Roles", "lead(", replica("becomesLeader")),
        watchMethod(RAFT + "core/Roles", "toldToStand(", replica("isHandedLeadership")),
        watchMethod(
            RAFT + "snapshot/CheckpointTransfers", "install(", replica("isOfferedCheckpoint")),
        watchMethod(RAFT + "snapshot/CheckpointDownload", "fetch(", replica("beginsDownload")),
        watchMethod(RAFT + "core/Outline", "add(", replica("appends")),
        watchMethod(RAFT + "core/ReplicaLog", "truncateFrom(", replica("dropsTail")),
        watchMethod(RAFT + "Applier", "pass(", replica("applies")));
  }

  private static Hook jdk(String name) {
    return Hook.of(JdkHooks.class, name);
  }

  private static Hook replica(String name) {
    return Hook.of(ReplicaHooks.class, name);
  }
}
