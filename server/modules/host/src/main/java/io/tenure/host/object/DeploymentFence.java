package io.tenure.host.object;

import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.host.code.CodeSource;
import io.tenure.host.code.CodeVersion;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.CallRouter;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Keeps one loop of a host from running code that a deploy has replaced.
 *
 * <p>Deployments are numbered. Each shard logs the highest number that it has been told, its
 * <i>mark</i>, and repeats that in every answer to a batch. The rule is that an object begins to
 * run a deployment only while its shard's mark is that deployment's number:
 *
 * <ul>
 *   <li>If the host is ahead, it raises the mark first. So every later owner of the object hears of
 *       the deployment with its claim, and the object never goes back to older code.
 *   <li>If the mark is ahead, no turn starts until the host has caught up. A host that has not
 *       heard of the mark has not renewed its tenancy either. So once every mark has been raised
 *       and the length of a tenancy has passed, nobody runs the older code, even if frozen or cut
 *       off.
 * </ul>
 *
 * <p>Some answers need no lease: a read of an unused name, or "there is no such method". A valid
 * tenancy on any shard vouches for those, and without one the host reads the registry first.
 *
 * <p>The model is testing/models/deploys.pml.
 */
public final class DeploymentFence {
  /** This loop's dealings with one shard. */
  public interface ShardView {
    /** Whether it has a tenancy there that is valid. */
    boolean isReady();

    /** Null while there is no tenancy. */
    Activations activations();
  }

  private static final long UNMARKED = -1;

  /** Releases cost the shard too. At 20 ticks a second, this lets 5,000 idle objects go in each. */
  private static final int SWEPT_PER_TICK = 250;

  private static final long READING_PAUSE_NANOS = Duration.ofMillis(500).toNanos();

  /** After so long, calls are better off with another host. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(1).toNanos();

  private static final class Mark {
    long number = UNMARKED;
    boolean isBeingRaised;

    /** The next part of the shard's activations that may still have older code. */
    int unsweptPart = Activations.PARTS;
  }

  private final Context context;
  private final GroupClient asker;
  private final CodeSource code;
  private final IntFunction<ShardView> residences;
  private final Map<Integer, Mark> marks = new TreeMap<>();
  private final Set<Activation> held = new LinkedHashSet<>();
  private final List<Runnable> awaitingReading = new ArrayList<>();
  private CodeVersion sweptFor;

  /** The present version if every mark agrees with it, and otherwise null or an earlier one. */
  private CodeVersion agreed;

  private boolean hasBeenReady;
  private boolean isReading;
  private long nextReadingNanos;
  private long notBehindNanos;

  /** {@code residences} gives null for a shard that this loop has no dealings with. */
  public DeploymentFence(
      Context context, GroupClient asker, CodeSource code, IntFunction<ShardView> residences) {
    this.context = context;
    this.asker = asker;
    this.code = code;
    this.residences = residences;
    this.sweptFor = code.present();
    this.agreed = sweptFor;
    this.nextReadingNanos = context.nanoTime();
    this.notBehindNanos = nextReadingNanos;
  }

  public CodeVersion present() {
    return code.present();
  }

  /** Call this before anything else acts on the result. */
  public void heard(BatchResult result) {
    heard(result.getShard(), result.hasDeploymentMark() ? result.getDeploymentMark() : UNMARKED);
  }

  private void heard(int shard, long number) {
    Mark mark = marks.get(shard);
    if ((mark == null || number > mark.number) && code.followsDeploys()) {
      marks.computeIfAbsent(shard, _ -> new Mark()).number = number;
      agreed = null;
      nextReadingNanos = context.nanoTime();
      context.loop().execute(this::reconcile);
    }
  }

  /** Whether an activation that was checked against this version needs no further check. */
  public boolean isSettledOn(CodeVersion version) {
    return version.equals(agreed) && version.equals(code.present());
  }

  /** Whether the shard's objects are to run this version's deployment just now. */
  public boolean allows(int shard, CodeVersion version) {
    Mark mark = marks.get(shard);
    return mark != null && mark.number == version.deployment();
  }

  /** Advances the activation once its shard allows the host's version. */
  public void hold(Activation activation) {
    held.add(activation);
    marks.forEach(this::raiseIfDue);
  }

  /** Whether no deploy can have finished that this host does not have. */
  public boolean isCurrent() {
    if (isBehind()) {
      return false;
    }
    for (Map.Entry<Integer, Mark> each : marks.entrySet()) {
      ShardView shard = residences.apply(each.getKey());
      if (each.getValue().number != UNMARKED && shard != null && shard.isReady()) {
        return true;
      }
    }
    return !code.followsDeploys();
  }

  private boolean isBehind() {
    for (Mark mark : marks.values()) {
      if (mark.number > code.present().deployment()) {
        return true;
      }
    }
    return false;
  }

  /** Whether the host has lacked the cluster's code for so long that others should take over. */
  public boolean isStuck() {
    // A host that only awaits the admission of its own jars has nothing to download.
    boolean startsWithoutCode =
        !hasBeenReady && marks.values().stream().anyMatch(mark -> mark.number > 0);
    return isBehind()
        && (startsWithoutCode || context.nanoTime() - notBehindNanos > PATIENCE_NANOS);
  }

  /**
   * Why the host is not ready, if that is for want of code. A deploy's brief pause does not count.
   */
  public Optional<String> obstacle() {
    hasBeenReady = hasBeenReady || isCurrent();
    boolean isStarting =
        !hasBeenReady && (agreed == null || present().deployment() == CodeVersion.UNADMITTED);
    return Optional.of("this host is fetching the cluster's code")
        .filter(_ -> isStarting || isStuck());
  }

  /** Goes on with a call that needs no lease once the code is current, or turns it away. */
  public void confirm(Request request, Consumer<Request> then) {
    if (isCurrent() || request.call.getObject().equals(RegistryCalls.OBJECT)) {
      then.accept(request);
      return;
    }
    var waiting = new ArrayDeque<>(List.of(request));
    Runnable goOn = () -> Optional.ofNullable(waiting.poll()).ifPresent(then);
    afterReading(goOn);
    context
        .loop()
        .after(
            PATIENCE_NANOS,
            () -> {
              if (!waiting.isEmpty()) {
                awaitingReading.remove(goOn);
                waiting.remove().reply(Status.NOT_HERE);
              }
            });
  }

  /** Notes the deployment in each call and message, so that new code never reaches older code. */
  public CallRouter stamping(CallRouter router) {
    return (call, maySend, then) -> {
      long deployment = code.present().deployment();
      if (deployment == 0 || Methods.isSignal(call.getMethod())) {
        router.route(call, maySend, then);
      } else {
        ObjectOrigin.Builder origin = call.getOrigin().toBuilder().setDeployment(deployment);
        router.route(call.toBuilder().setOrigin(origin).build(), maySend, then);
      }
    };
  }

  /** Whether the call comes from a deployment that its callee would not run here yet. */
  public boolean comesTooEarly(Call call) {
    long deployment = call.getOrigin().getDeployment();
    if (deployment == 0) {
      return false;
    } else if (deployment > code.present().deployment()) {
      readIfDue();
      return true;
    }
    Mark mark = marks.get(call.getShard());
    return mark != null && mark.number < deployment;
  }

  public void tick() {
    if (!isBehind()) {
      notBehindNanos = context.nanoTime();
    }
    if (!code.present().equals(agreed)) {
      reconcile();
    }
    marks.forEach(this::sweep);
    if (isStuck()) {
      // It has taken these because no other host would, but one may by now.
      held.stream()
          .filter(it -> context.nanoTime() - it.claimedNanos > PATIENCE_NANOS)
          .toList()
          .forEach(Activation::retire);
    }
  }

  private void reconcile() {
    CodeVersion present = code.present();
    marks.keySet().removeIf(shard -> !context.layout().isShard(shard));
    if (!present.equals(sweptFor)) {
      sweptFor = present;
      marks.values().forEach(mark -> mark.unsweptPart = 0);
    }
    agreed = marks.keySet().stream().allMatch(shard -> allows(shard, present)) ? present : null;
    marks.forEach(this::raiseIfDue);
    if (isBehind()) {
      readIfDue();
    }
    held.removeIf(Activation::isClosed);
    List<Activation> freed =
        held.stream().filter(it -> allows(it.tenancy.shard(), present)).toList();
    freed.forEach(held::remove);
    freed.forEach(Activation::advance);
  }

  /** Objects that nobody calls would otherwise keep their old classes in memory. */
  private void sweep(int shard, Mark mark) {
    if (mark.unsweptPart == Activations.PARTS || !allows(shard, sweptFor)) {
      return;
    }
    ShardView residence = residences.apply(shard);
    Activations activations = residence == null ? null : residence.activations();
    int swept = 0;
    while (activations != null && mark.unsweptPart < Activations.PARTS && swept < SWEPT_PER_TICK) {
      for (Activation activation : activations.copyOfPart(mark.unsweptPart++)) {
        var _ = activation.mayRunCode();
        swept++;
      }
    }
  }

  private void raiseIfDue(int shard, Mark mark) {
    if (mark.isBeingRaised
        || mark.number >= code.present().deployment()
        || (mark.number == UNMARKED && !isFounded(shard))) {
      return;
    }
    mark.isBeingRaised = true;
    if (mark.number == UNMARKED) {
      // A deploy that finished before the shard was founded has left no trace in it.
      afterReading(() -> raise(shard, mark));
    } else {
      raise(shard, mark);
    }
  }

  /**
   * A deploy passes over a shard that is not founded, so its first mark must come later. An object
   * shows that too, since it is sent only to a shard that some map has shown as founded.
   */
  private boolean isFounded(int shard) {
    return (context.layout().isShard(shard) && context.layout().group(shard).getFounded())
        || held.stream().anyMatch(it -> it.tenancy.shard() == shard);
  }

  private void raise(int shard, Mark mark) {
    asker.ask(
        shard,
        Question.newBuilder().setRaiseMark(code.present().deployment()),
        () -> marks.containsKey(shard),
        answer -> {
          mark.isBeingRaised = false;
          if (answer.getMark().hasDeploymentMark()) {
            heard(shard, answer.getMark().getDeploymentMark());
          }
        });
  }

  private void readIfDue() {
    if (!isReading && context.nanoTime() - nextReadingNanos >= 0) {
      nextReadingNanos = context.nanoTime() + READING_PAUSE_NANOS;
      read();
    }
  }

  private void afterReading(Runnable task) {
    awaitingReading.add(task);
    if (!isReading) {
      read();
    }
  }

  private void read() {
    isReading = true;
    List<Runnable> tasks = List.copyOf(awaitingReading);
    awaitingReading.clear();
    code.catchUp(() -> context.loop().execute(() -> hasRead(tasks)));
  }

  private void hasRead(List<Runnable> tasks) {
    isReading = false;
    if (!awaitingReading.isEmpty()) {
      read();
    }
    tasks.forEach(Runnable::run);
    reconcile();
  }
}
