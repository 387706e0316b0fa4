package io.tenure.edge.rooms;

import io.tenure.edge.Answerable;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.edge.admission.WaitingCall;
import io.tenure.edge.routing.CallSpans;
import io.tenure.edge.routing.OpenCalls;
import io.tenure.edge.routing.PendingCall;
import io.tenure.edge.routing.Router;
import io.tenure.edge.routing.Subscription;
import io.tenure.telemetry.Tracing;
import io.tenure.wire.Call;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The calls of a room's sockets. They are numbered within the room's subscription. A new one voids
 * whatever is still on its way, so the unanswered calls are resent, in order and under their keys.
 */
final class SocketCalls {
  /** The room gets no events while it waits, and an owner that has let go answers much sooner. */
  private static final long LAST_ANSWERS_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long HALF_OF_DEADLINE_NANOS = OpenCalls.DEADLINE_NANOS / 2;

  /** Each may wait for a shared read in its turn, so a longer pipeline stops sharing. */
  private static final int MOST_HELD_BACK = 8;

  private final Room room;
  private final Router router;
  private final EventFeed feed;
  private final VacantRoomReads vacantReads;
  private Subscription subscription;
  private MethodNames readOnlyMethods = MethodNames.NONE;

  /** The newest unanswered call, or null. Each is linked to its neighbours. */
  private SocketCall newest;

  /** Those that have drawn a random id, of which each reader needs its own. */
  private MethodNames unsharedMethods = MethodNames.NONE;

  private long lastOrder;
  private long callCount;
  private int waitingMembers;

  /** The calls of an ended subscription whose answers the next one waits for. */
  private Set<SocketCall> awaited = Set.of();

  /** The host ended the latest subscription because it was overloaded. */
  private boolean wasShed;

  /** When a call was last found to have run out of time. */
  private long expiredNanos;

  SocketCalls(Room room, Router router) {
    this.room = room;
    this.router = router;
    this.feed = room.feed;
    this.vacantReads = new VacantRoomReads(room, router);
    this.expiredNanos = router.context.nanoTime() - HALF_OF_DEADLINE_NANOS;
  }

  Tracing tracing() {
    return router.context.tracing();
  }

  boolean isEmpty() {
    return newest == null && waitingMembers == 0;
  }

  void subscribed(Subscription subscription, List<String> readOnlyMethods) {
    giveUpOldCallsIfSomeExpire();
    this.subscription = subscription;
    this.readOnlyMethods = MethodNames.of(readOnlyMethods);
    lastOrder = 0;
    wasShed = false;
    vacantReads.cancelAll();
    giveUpAttempts();
    for (SocketCall call : unanswered()) {
      call.seat.lastWriteSent = call.seat.lastWriteThatMayHaveRun;
      call.judgeMethod();
    }
    List<SocketCall> earlier = unanswered();
    room.resumeRawSockets();
    earlier.forEach(SocketCall::resend);
  }

  /**
   * A call that expires at the host ends the subscription, and so voids all the calls behind it. By
   * the time that those are resent the next is about to expire, and none would ever run. So once
   * calls expire, only those that have half of their time left are sent again.
   */
  private void giveUpOldCallsIfSomeExpire() {
    if (router.context.nanoTime() - expiredNanos >= HALF_OF_DEADLINE_NANOS) {
      return;
    }
    for (SocketCall call : unanswered()) {
      if (!call.isFinished() && call.ageNanos() > HALF_OF_DEADLINE_NANOS) {
        call.timeOut();
      }
    }
  }

  boolean isSubscribed() {
    return subscription != null;
  }

  /** For a subscribed room: sends a call of its raw sockets' stream, past those that wait. */
  void sendFirst(RoomMember stream, Invocation invocation, long tag) {
    var call = new SocketCall(stream, invocation, stream.raw, tag);
    if (router.calls.admit(call)) {
      call.send();
    }
  }

  void unsubscribed() {
    subscription = null;
    unanswered().forEach(router.socketReads::forget);
  }

  /** A copy, with the oldest first. */
  private List<SocketCall> unanswered() {
    List<SocketCall> calls = new ArrayList<>();
    for (SocketCall call = newest; call != null; call = call.older) {
      calls.add(call);
    }
    return calls.reversed();
  }

  /**
   * The subscription has ended, but its host may still answer. A read with a write behind it can be
   * resent only if that write has not run, and a raw message only if it has not run itself. So then
   * the answers are worth waiting for.
   */
  void settleAttempts() {
    if (awaitsAnswers()) {
      return;
    }
    List<SocketCall> all = unanswered();
    if (all.stream().noneMatch(SocketCall::dependsOnAnswers)) {
      giveUpAttempts();
      return;
    }
    Set<SocketCall> out = new HashSet<>(all.stream().filter(PendingCall::hasAttemptOut).toList());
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
    unanswered().forEach(PendingCall::giveUpAttempt);
  }

  void call(RoomMember seat, Invocation invocation, Answerable to, long tag) {
    admit(seat, invocation, CallSpans.endingAfter(invocation, to), tag);
  }

  private void admit(RoomMember seat, Invocation invocation, Answerable to, long tag) {
    Answerable admitted = seat.isWaiting() ? null : router.calls.letIn(seat.client, invocation, to);
    if (admitted == null) {
      addWaiting(
          seat,
          invocation.method(),
          invocation.key(),
          WaitingCall.of(
              invocation.arguments().size(),
              () -> admit(seat, invocation, to, tag),
              result -> to.answer(tag, result)));
      return;
    }
    var call = new SocketCall(seat, invocation, admitted, tag);
    if (router.calls.admit(call)) {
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

  void addWaiting(RoomMember seat, String method, String key, WaitingCall call) {
    if (!seat.isWaiting()) {
      waitingMembers++;
      seat.waiting =
          router.calls.admission.beginWait(seat.client, room.object, method, key, this::waitEnded);
    }
    router.calls.admission.addWaiting(seat.waiting, call);
  }

  private void waitEnded() {
    waitingMembers--;
    room.proceed();
  }

  final class SocketCall extends PendingCall {
    private final RoomMember seat;
    private final Answerable to;
    private final long tag;
    private final long serial = ++callCount;
    private SocketCall older;
    private SocketCall newer;

    /** The other calls that the present attempt answers. */
    private List<PendingCall> sharers = List.of();

    /** While this read is carried, its socket's later calls. */
    private List<SocketCall> heldBack = List.of();

    /** By the latest owner's word, it only reads, and it leaves no record. */
    private boolean isPlainRead;

    /** Some owner took it for a read. Another owner's jar may differ about the method. */
    private boolean wasTakenForARead;

    private boolean isAttemptAWrite;

    SocketCall(RoomMember seat, Invocation invocation, Answerable to, long tag) {
      super(SocketCalls.this.router, invocation, /* isSentOnce= */ seat.raw != null);
      this.seat = seat;
      this.to = to;
      this.tag = tag;
      judgeMethod();
      seat.openCalls++;
      older = newest;
      if (older != null) {
        older.newer = this;
      }
      newest = this;
    }

    private void judgeMethod() {
      boolean leavesNoRecord = !invocation.body().hasKey() || invocation.caller().getReadOnly();
      isPlainRead = leavesNoRecord && readOnlyMethods.hasMethodOf(invocation.body());
    }

    private void unlink() {
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else if (equals(newest)) {
        newest = older;
      }
      older = null;
      newer = null;
    }

    /** An unkeyed read leaves no record, so running it again might show it a later write. */
    void resend() {
      giveUpAttempt();
      var _ = stopBeingCarried();
      sharers = List.of();
      wasTakenForARead |= isPlainRead;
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
      for (int i = 0; i < later.size(); i++) {
        SocketCall call = later.get(i);
        if (subscription != null && !call.isFinished()) {
          call.sendOrShare();
        }
      }
    }

    void sendOrShare() {
      if (seat.gathersBehind != null) {
        // This call must not overtake that read.
        router.socketReads.release(seat.gathersBehind);
        seat.gathersBehind = null;
      }
      if (seat.carriedRead != null) {
        seat.carriedRead.holdBack(this);
        return;
      }
      wasTakenForARead |= isPlainRead;
      if (isPlainRead && !unsharedMethods.hasMethodOf(invocation.body())) {
        seat.gathersBehind = router.socketReads.add(this);
      } else {
        send();
      }
    }

    @Override
    protected void sendFor(List<PendingCall> others) {
      seat.gathersBehind = null;
      for (int i = 0; i < others.size(); i++) {
        var reader = (SocketCall) others.get(i);
        reader.seat.gathersBehind = null;
        reader.seat.carriedRead = reader;
      }
      sharers = others;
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

    private boolean dependsOnAnswers() {
      return (wasTakenForARead && mayBeOvertaken()) || (seat.raw != null && hasAttemptOut());
    }

    private void send() {
      if (seat.raw != null && (mayHaveRun() || !seat.raw.wants(tag))) {
        fail(Code.UNAVAILABLE, "the object has changed its owner; connect again");
        return;
      }
      Call.Builder attempt = beginAttemptIn(subscription).setSocket(seat.id);
      isAttemptAWrite = !isPlainRead;
      if (isAttemptAWrite) {
        seat.lastWriteSent = Math.max(seat.lastWriteSent, serial);
      }
      boolean isAlone = isPlainRead && areSharersAlone();
      sendIn(
          subscription,
          attempt.setOrder(subscription.id(), ++lastOrder, mayBeOvertaken(), isAlone));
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
      attemptEnded();
      if (awaitsAnswers()) {
        awaited.remove(this);
      }
    }

    @Override
    protected int touch() {
      return super.touch() + seat.openCalls + waitingMembers + feed.size() + (to.isGone() ? 1 : 0);
    }

    @Override
    protected boolean mayWrite() {
      return !isPlainRead;
    }

    private boolean areSharersAlone() {
      boolean areAlone = isAlone();
      for (int i = 0; areAlone && i < sharers.size(); i++) {
        areAlone = ((SocketCall) sharers.get(i)).isAlone();
      }
      return areAlone;
    }

    private boolean isAlone() {
      return seat.openCalls <= 1 && !seat.hasCallInDoubt;
    }

    private boolean mayBeOvertaken() {
      return seat.lastWriteSent > serial;
    }

    @Override
    protected void replied(String host, Reply reply) {
      Code code = Code.of(reply.getStatus());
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
      List<PendingCall> others = sharers;
      if (!isFinished()) {
        finish(code, reply, host);
      }
      for (int i = 0; i < others.size(); i++) {
        ((SocketCall) others.get(i)).takeSharedAnswer(code, reply, host);
      }
    }

    private void takeSharedAnswer(Code code, Reply reply, String host) {
      if (isFinished() || !isCarried()) {
        return;
      }
      if (reply.getHasRandomId()) {
        unsharedMethods = unsharedMethods.with(invocation.method());
        readAlone();
      } else {
        finish(code, reply, host);
      }
    }

    @Override
    protected void lost(boolean blameRoute) {
      giveUpAttempts();
      room.lost(blameRoute);
    }

    /** The reply is null if no host gave one. */
    private boolean hasExpired(Reply reply) {
      return ageNanos() >= OpenCalls.DEADLINE_NANOS
          || (reply != null && reply.getStatus() == Status.EXPIRED);
    }

    @Override
    protected void answered(Result result, Reply reply) {
      unlink();
      seat.openCalls--;
      seat.hasCallInDoubt |= result.code() != Code.OK && result.mayHaveApplied();
      release(stopBeingCarried());
      router.socketReads.release(this);
      if (result.code() == Code.OK) {
        // A result does not overtake the events that came before it.
        feed.hurry(seat);
      } else if (hasExpired(reply)) {
        expiredNanos = router.context.nanoTime();
      }
      to.answer(tag, result);
      // A subscribed room with a seated member has no step to take.
      if (subscription == null || !seat.isSeated) {
        vacantReads.answered(seat, this);
        room.proceed();
      }
    }
  }
}
