package io.tenure.edge.rooms;

import com.github.benmanes.caffeine.cache.Interner;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.admission.WaitingCall;
import io.tenure.edge.routing.CallSpans;
import io.tenure.edge.routing.Chain;
import io.tenure.edge.routing.Hint;
import io.tenure.edge.routing.Hosts;
import io.tenure.edge.routing.PendingCall;
import io.tenure.edge.routing.Router;
import io.tenure.edge.routing.SharedReads;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Order;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The calls of a room's sockets. They are numbered within the room's subscription. A new one voids
 * whatever is still on its way, so the unanswered calls are resent, in order and under their keys.
 */
final class SocketCalls {
  /** All rooms of a type share one list, which therefore stays in the processor's cache. */
  private static final Interner<List<String>> METHOD_LISTS = Interner.newWeakInterner();

  /** The room gets no events while it waits, and an owner that has let go answers much sooner. */
  private static final long LAST_ANSWERS_NANOS = Duration.ofSeconds(3).toNanos();

  /** Each may wait for a shared read in its turn, so a longer pipeline stops sharing. */
  private static final int MOST_HELD_BACK = 8;

  private final Room room;
  private final Router router;
  private final Chain<SocketCall> unanswered = new Chain<>();
  private final SharedReads<SocketCall> reads;
  private final VacantRoomReads vacantReads;
  private Hosts.Sent subscription;
  private List<String> readOnlyMethods = List.of();

  /** Those that have drawn a random id, of which each reader needs its own. */
  private List<String> unsharedMethods = List.of();

  private long lastOrder;
  private long callCount;
  private int waitingMembers;

  /** The calls of an ended subscription whose answers the next one waits for. */
  private Set<SocketCall> awaited = Set.of();

  /** The host ended the latest subscription because it was overloaded. */
  private boolean wasShed;

  SocketCalls(Room room, Router router) {
    this.room = room;
    this.router = router;
    this.vacantReads = new VacantRoomReads(room, router);
    this.reads =
        new SharedReads<>(
            router.context,
            router.sharedSocketReads,
            (_, readers, ended) -> readers.getFirst().sendFor(readers, ended));
  }

  Tracing tracing() {
    return router.context.tracing();
  }

  boolean isEmpty() {
    return unanswered.isEmpty() && waitingMembers == 0;
  }

  void subscribed(Hosts.Sent subscription, List<String> readOnlyMethods) {
    this.subscription = subscription;
    this.readOnlyMethods = METHOD_LISTS.intern(List.copyOf(readOnlyMethods));
    lastOrder = 0;
    wasShed = false;
    vacantReads.cancelAll();
    giveUpAttempts();
    unanswered
        .toList()
        .forEach(call -> call.seat.lastWriteSent = call.seat.lastWriteThatMayHaveRun);
    unanswered.toList().forEach(SocketCall::resend);
  }

  void unsubscribed() {
    subscription = null;
    reads.clear();
  }

  /**
   * The subscription has ended, but its host may still answer. A read with a write behind it can be
   * resent only if that write has not run, so then the answers are worth waiting for.
   */
  void settleAttempts() {
    if (awaitsAnswers()) {
      return;
    }
    List<SocketCall> all = unanswered.toList();
    if (all.stream().noneMatch(call -> call.wasTakenForARead && call.mayBeOvertaken())) {
      giveUpAttempts();
      return;
    }
    Set<SocketCall> out = new HashSet<>(all.stream().filter(call -> call.sent != null).toList());
    awaited = out;
    router
        .context
        .loop()
        .after(
            LAST_ANSWERS_NANOS,
            () -> {
              if (!out.isEmpty()) {
                giveUpAttempts();
                room.proceed();
              }
            });
  }

  boolean awaitsAnswers() {
    return !awaited.isEmpty();
  }

  private void giveUpAttempts() {
    unanswered.toList().forEach(PendingCall::giveUpAttempt);
  }

  void call(RoomMember seat, Invocation invocation, Consumer<Result> answer) {
    admit(seat, invocation, CallSpans.endingAfter(invocation, answer));
  }

  private void admit(RoomMember seat, Invocation invocation, Consumer<Result> then) {
    Consumer<Result> admitted =
        seat.isWaiting() ? null : router.calls.letIn(seat.client, room.object, then);
    if (admitted == null) {
      addWaiting(
          seat,
          invocation.method(),
          WaitingCall.of(invocation.arguments().size(), () -> admit(seat, invocation, then), then));
      return;
    }
    var call = new SocketCall(seat, invocation, admitted);
    if (router.calls.admit(call)) {
      call.amongUnanswered = unanswered.add(call);
      if (subscription != null) {
        call.sendOrShare();
      } else if (room.isVacant() && invocation.caller().getReadOnly()) {
        vacantReads.start(seat, call);
      } else if (room.isVacant() && router.isUnknownRegion(seat.home)) {
        vacantReads.refuseUnlessInUse(seat, call);
      } else if (room.isVacant()) {
        room.createFor(seat);
      }
    }
  }

  void addWaiting(RoomMember seat, String method, WaitingCall call) {
    if (!seat.isWaiting()) {
      waitingMembers++;
      seat.waiting =
          router.calls.admission.beginWait(seat.client, room.object, method, this::waitEnded);
    }
    router.calls.admission.addWaiting(seat.waiting, call);
  }

  private void waitEnded() {
    waitingMembers--;
    room.proceed();
  }

  final class SocketCall extends PendingCall implements Hosts.Listener {
    private final RoomMember seat;
    private final Consumer<Result> then;
    private final long serial = ++callCount;
    private Chain.Link<SocketCall> amongUnanswered;

    /** The calls that the present attempt answers. */
    private List<SocketCall> sharers = List.of(this);

    /** While this read is carried, its socket's later calls. */
    private List<SocketCall> heldBack = List.of();

    private Runnable onAnswer = () -> {};

    /** Some owner took it for a read. Another owner's jar may differ about the method. */
    private boolean wasTakenForARead;

    private boolean isAttemptAWrite;

    SocketCall(RoomMember seat, Invocation invocation, Consumer<Result> then) {
      super(invocation, router.calls);
      this.seat = seat;
      this.then = then;
      seat.openCalls++;
    }

    /** An unkeyed read leaves no record, so running it again might show it a later write. */
    void resend() {
      giveUpAttempt();
      var _ = stopBeingCarried();
      sharers = List.of(this);
      wasTakenForARead |= isPlainRead();
      if (wasTakenForARead && mayBeOvertaken()) {
        fail(Code.UNAVAILABLE, "the owner changed, and a later call may already have been applied");
      } else {
        send();
      }
    }

    /** Without a subscription it waits for the next, which resends every unanswered call. */
    private void readAlone() {
      if (subscription != null) {
        List<SocketCall> later = stopBeingCarried();
        resend();
        release(later);
      }
    }

    /** If the shared run draws a random id, this read needs its own, and must have that first. */
    private void holdBack(SocketCall later) {
      heldBack = Stream.concat(heldBack.stream(), Stream.of(later)).toList();
      if (heldBack.size() > MOST_HELD_BACK) {
        readAlone();
      }
    }

    private void release(List<SocketCall> later) {
      for (SocketCall call : later) {
        if (subscription != null && !call.isFinished()) {
          call.sendOrShare();
        }
      }
    }

    void sendOrShare() {
      if (seat.gatheringRead != null) {
        // This call must not overtake it.
        reads.hurry(seat.gatheringRead);
      }
      if (seat.carriedRead != null) {
        seat.carriedRead.holdBack(this);
        return;
      }
      wasTakenForARead |= isPlainRead();
      if (isPlainRead() && !unsharedMethods.contains(invocation.method())) {
        seat.gatheringRead = invocation;
        reads.add(invocation, this);
      } else {
        send();
      }
    }

    void sendFor(List<SocketCall> readers, Runnable ended) {
      for (int i = 0; i < readers.size(); i++) {
        SocketCall reader = readers.get(i);
        reader.seat.gatheringRead = null;
        if (i > 0) {
          reader.seat.carriedRead = reader;
        }
      }
      sharers = readers;
      onAnswer = ended;
      send();
    }

    private boolean isCarried() {
      return equals(seat.carriedRead);
    }

    /** Returns the calls that it has held back. */
    private List<SocketCall> stopBeingCarried() {
      if (isCarried()) {
        seat.carriedRead = null;
      }
      List<SocketCall> later = heldBack;
      heldBack = List.of();
      return later;
    }

    private void send() {
      boolean isRead = isPlainRead();
      isAttemptAWrite = !isRead;
      if (!isRead) {
        seat.lastWriteSent = Math.max(seat.lastWriteSent, serial);
      }
      Order.Builder order =
          Order.newBuilder()
              .setSubscription(subscription.id())
              .setNumber(++lastOrder)
              .setMayBeOvertaken(mayBeOvertaken())
              .setIsAlone(isRead && areSharersAlone());
      Hint route = subscription.route();
      sent =
          router.hosts.send(route, toCall(route.shard()).setOrder(order).setSocket(seat.id), this);
    }

    @Override
    public void giveUpAttempt() {
      super.giveUpAttempt();
      endAttempt(/* mayHaveRun= */ true);
    }

    private void endAttempt(boolean mayHaveRun) {
      if (isAttemptAWrite && mayHaveRun) {
        seat.lastWriteThatMayHaveRun = Math.max(seat.lastWriteThatMayHaveRun, serial);
      }
      isAttemptAWrite = false;
      sent = null;
      if (awaitsAnswers()) {
        awaited.remove(this);
      }
    }

    @Override
    protected boolean mayWrite() {
      return !isPlainRead();
    }

    private boolean areSharersAlone() {
      for (SocketCall call : sharers) {
        if (call.seat.openCalls > 1 || call.seat.hasCallInDoubt) {
          return false;
        }
      }
      return true;
    }

    private boolean mayBeOvertaken() {
      return seat.lastWriteSent > serial;
    }

    private boolean isPlainRead() {
      boolean leavesNoRecord = invocation.key().isEmpty() || invocation.caller().getReadOnly();
      return leavesNoRecord && readOnlyMethods.contains(invocation.method());
    }

    @Override
    public void replied(Reply reply) {
      Code code = Code.of(reply.getStatus());
      String host = sent.route().host();
      if ((code == Code.OVERLOADED || reply.getStatus() == Status.EXPIRED)
          && subscription != null) {
        // The host has ended the subscription, so that no later call overtakes this one. The calls
        // that are out will each still be answered.
        wasShed = code == Code.OVERLOADED;
        room.unsubscribe();
      } else if (reply.getStatus() == Status.NOT_HERE && wasShed) {
        // It was on its way at the time. Sending it again would only add to the flood.
        code = Code.OVERLOADED;
        reply =
            reply.toBuilder().setStatus(Status.OVERLOADED).setValue(Result.SHED.value()).build();
      } else if (reply.getStatus() == Status.NOT_HERE) {
        endAttempt(/* mayHaveRun= */ false);
        room.lost(false);
        return;
      } else if (code == null) {
        lost(false);
        return;
      }
      endAttempt(/* mayHaveRun= */ true);
      for (SocketCall call : sharers) {
        if (call.isFinished() || !(call.equals(this) || call.isCarried())) {
          continue;
        }
        if (reply.getHasRandomId() && !call.equals(this)) {
          unsharedMethods =
              Stream.concat(unsharedMethods.stream(), Stream.of(invocation.method()))
                  .distinct()
                  .toList();
          call.readAlone();
        } else {
          call.finish(code, reply, host);
        }
      }
    }

    @Override
    public void lost(boolean blameRoute) {
      giveUpAttempts();
      room.lost(blameRoute);
    }

    @Override
    public void answered(Result result, Reply reply) {
      unanswered.remove(amongUnanswered);
      seat.openCalls--;
      seat.hasCallInDoubt |= result.code() != Code.OK && result.mayHaveApplied();
      release(stopBeingCarried());
      onAnswer.run();
      if (result.code() == Code.OK) {
        // A result does not overtake the events that came before it.
        room.feed.hurry(seat);
      }
      then.accept(result);
      // A subscribed room with a seated member has no step to take.
      if (subscription == null || !seat.isSeated) {
        vacantReads.answered(seat, this);
        room.proceed();
      }
    }
  }
}
