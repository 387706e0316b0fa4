package io.tenure.host;

import io.tenure.cluster.Context;
import io.tenure.flow.Deadline;
import io.tenure.host.lease.ClaimPolicy;
import io.tenure.host.object.Activation;
import io.tenure.host.object.Activations;
import io.tenure.host.object.CallCheck;
import io.tenure.host.object.HostContext;
import io.tenure.host.object.HostedMethod;
import io.tenure.host.object.HostedType;
import io.tenure.host.object.Prefetcher;
import io.tenure.host.object.Request;
import io.tenure.host.object.Tenancy;
import io.tenure.host.object.Work;
import io.tenure.host.outbox.IncomingMessage;
import io.tenure.host.reply.Replies;
import io.tenure.host.rooms.RawCall;
import io.tenure.host.rooms.Subscriptions;
import io.tenure.host.shard.ShardClient;
import io.tenure.host.usage.HotObjects;
import io.tenure.host.usage.Invitations;
import io.tenure.host.usage.MethodMeters;
import io.tenure.payload.StreamCalls;
import io.tenure.payload.WebCalls;
import io.tenure.wire.Address;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Takes the calls that reach one of a host's loops, up to the queues of their objects. */
final class CallIntake {

  final HostAdmission admission;
  final HotObjects hotObjects;

  private final Context context;
  private final HostContext shared;
  private final Map<Integer, ShardClient> residences;
  private final IntFunction<ShardClient> residenceOf;
  private final Consumer<String> release;
  private final Prefetcher prefetcher = new Prefetcher(this::activationsIn);
  private final GuessCheck guesses;
  private final MethodMeters.Index methodMeters;
  private final Invitations invitations;
  private final Request.Replier finisher = this::finish;

  /**
   * @param residenceOf adds a shard's client to the residences if it is not there yet
   * @param release gives up an object
   */
  CallIntake(
      HostContext shared,
      Map<Integer, ShardClient> residences,
      IntFunction<ShardClient> residenceOf,
      Consumer<String> release) {
    this.context = shared.context();
    this.shared = shared;
    this.residences = residences;
    this.residenceOf = residenceOf;
    this.release = release;
    this.admission = new HostAdmission(shared, this::start);
    this.methodMeters = new MethodMeters.Index(context.meters(), context::nanoTime);
    this.invitations = new Invitations(context);
    this.hotObjects = new HotObjects(context.nanoTime());
    this.guesses = new GuessCheck(shared, residenceOf);
  }

  void tick() {
    shared.types().keepOnly(shared.fence().present());
    methodMeters.tick();
    guesses.tick();
    hotObjects.tick(context.nanoTime());
    invitations.tick();
  }

  /**
   * Each comes from the edge with its index. If the process is frozen among them, the rest only
   * expire sooner.
   */
  void takeAll(Address[] edges, Call[] calls) {
    Activation[] found = prefetcher.find(calls);
    long wallMillis = context.loop().wallMillis();
    long nowNanos = context.nanoTime();
    for (int i = 0; i < calls.length; i++) {
      Address edge = edges[i];
      Call call = calls[i];
      Reply.Builder refusal = CallCheck.refusalOf(edge, call, context.layout());
      if (refusal != null) {
        admission.send(edge, call, refusal);
      } else if (!Deadline.fitsWallClock(call, wallMillis)) {
        // Either clock may be wrong. If the edge still waits, it sends the call again by this one.
        admission.send(
            edge, call, Tenancy.NOT_HERE.toBuilder().setWallMillis(context.loop().wallMillis()));
      } else {
        take(
            edge,
            call,
            found[i] == null || found[i].isClosed() ? null : found[i],
            nowNanos,
            wallMillis);
      }
    }
  }

  /** The activation is null if the object had none a moment ago. */
  private void take(
      Address edge, Call call, Activation activation, long nowNanos, long wallMillis) {
    Subscriptions.State ordering = call.hasOrder() ? takeInOrder(edge, call, activation) : null;
    if ((call.hasOrder() && ordering == null)
        || shared.lacksIdSecret()
        || (call.hasOrigin() && shared.fence().comesTooEarly(call))) {
      admission.send(edge, call, Tenancy.NOT_HERE.toBuilder());
      return;
    }
    HostedType type = activation == null ? null : activation.presentType();
    type = type != null ? type : shared.types().of(shared.fence().present(), call.getObject());
    HostedMethod method = type.methodOf(call.body());
    if (method != null) {
      call.body().useMethod(method.name);
    }
    Reply.Builder mistake = CallCheck.mistakeIn(call, type, method);
    Work work;
    if (call.hasOrigin()) {
      shared.messaging().time.hear(call.getOrigin().getTime());
      work = workOfObject(call);
    } else {
      work = method != null && !method.looksBuiltIn ? Work.Invoke.METHOD : workOfEdge(call);
    }
    Status declined = activation != null ? null : refusalToClaimFor(call).orElse(null);
    // The calls that fill the host may be waiting for a signal, so that needs no room.
    boolean isSignal = work instanceof Work.Signalled;
    if (mistake != null && !needsTurnDespite(mistake, call, work) && shared.fence().isCurrent()) {
      admission.send(edge, call, mistake);
    } else if (declined != null) {
      admission.send(edge, call, withLateness(call, Reply.newBuilder().setStatus(declined)));
    } else if (!isSignal && !admission.admit(call)) {
      admission.send(edge, call, Replies.error(Status.OVERLOADED, HostAdmission.TOO_MANY_CALLS));
    } else {
      Deadline deadline = admission.deadlineOf(edge, call, nowNanos, wallMillis);
      var request = new Request(edge, call, work, isSignal ? admission::send : finisher, deadline);
      request.followOrderOf(ordering);
      request.foundAt(activation);
      if (isSignal) {
        start(request);
        return;
      }
      request.bind(type, method, mistake);
      if (mistake == null && !request.isJoin()) {
        observe(request, metersOf(call, type, method), nowNanos);
      }
      if (call.hasTrace()) {
        request.traceWith(context.tracing());
      }
      if (activation == null || !activation.isGranted()) {
        request.markAsStartingItsObject();
      }
      admission.schedule(request);
    }
  }

  private Subscriptions.State takeInOrder(Address edge, Call call, Activation activation) {
    return activation != null
        ? activation.takeInOrder(edge, call)
        : shared.subscriptions().takeInOrder(edge, call, /* likely= */ null);
  }

  private MethodMeters metersOf(Call call, HostedType type, HostedMethod method) {
    if (method == null) {
      return methodMeters.of(type.name, call.getMethod());
    } else if (method.meters == null) {
      method.meters = methodMeters.of(type.name, method.name);
    }
    return method.meters;
  }

  private void observe(Request request, MethodMeters meters, long nowNanos) {
    request.measure(meters, nowNanos);
    if (hotObjects.count(request.call.getObject())) {
      invitations.count(request.edge, request.call);
    }
  }

  private static Work workOfEdge(Call call) {
    return switch (call.getMethod()) {
      case "" -> new Work.Join();
      case Methods.DELETE -> new Work.Delete();
      case Methods.ERASE -> new Work.Erase();
      case Methods.END_QUARANTINE -> new Work.EndQuarantine();
      case Methods.DEAD_LETTERS -> new Work.DeadLetters();
      case Methods.QUERY_DATABASE -> new Work.QueryDatabase();
      case StreamCalls.READ -> new Work.ReadStream();
      case Methods.RESTORE -> new Work.Restore();
      default ->
          Methods.isRaw(call.getMethod()) ? new Work.Raw(new RawCall(call)) : Work.Invoke.METHOD;
    };
  }

  private Work workOfObject(Call call) {
    if (call.getOrigin().hasEnvelope()) {
      return new Work.Deliver(new IncomingMessage(shared.messaging(), call));
    } else if (Methods.isSignal(call.getMethod())) {
      return new Work.Signalled();
    } else if (call.getMethod().equals(Methods.RELEASE_ANSWERS)) {
      return new Work.Release();
    } else if (call.getOrigin().hasTransaction() && workOfEdge(call) instanceof Work.Invoke) {
      return new Work.Step();
    }
    return workOfEdge(call);
  }

  /**
   * Another jar or another token may have let the call through, and a repeat is owed that result.
   * Another jar may also do so yet, so a socket's call to an unknown method has to be recorded.
   */
  private static boolean needsTurnDespite(Reply.Builder mistake, Call call, Work work) {
    if (work instanceof Work.Deliver
        || work instanceof Work.Release
        || work instanceof Work.Signalled) {
      return true;
    } else if (mistake.getStatus() == Status.FORBIDDEN && WebCalls.isMethod(call.getMethod())) {
      // Otherwise anybody could have any object loaded, without a token.
      return false;
    }
    boolean mayBeRepeat =
        !call.getKey().isEmpty() && !call.getEdgeKey() && !call.getOrigin().getReadOnly();
    return mayBeRepeat || (call.hasOrder() && mistake.getStatus() == Status.UNKNOWN_METHOD);
  }

  /** A call that names no shard is a trial, which any host can run. */
  private Optional<Status> refusalToClaimFor(Call call) {
    ShardClient shard = residences.get(call.getShard());
    return shard != null
        ? shard.refusalToClaimFor(call)
        : ClaimPolicy.refusalOf(call).filter(_ -> shared.claimPolicy().declines());
  }

  private void start(Request request) {
    Call call = request.call;
    if (call.getShard() == 0) {
      guesses.takeAsNew(request);
    } else if (call.getGuessed()) {
      guesses.take(request);
    } else {
      residenceOf.apply(call.getShard()).offer(request);
    }
  }

  private Activations activationsIn(int shard) {
    ShardClient shardClient = residences.get(shard);
    return shardClient == null ? null : shardClient.activations();
  }

  private void finish(Address edge, Call call, Reply.Builder reply) {
    if (shared.claimPolicy().isImpaired() && reply.getStatus() == Status.OVERLOADED) {
      // Not at once, since the object is in the middle of answering.
      context.loop().execute(() -> release.accept(call.getObject()));
    }
    admission.finish(edge, call, withLateness(call, reply));
  }

  private Reply.Builder withLateness(Call call, Reply.Builder reply) {
    ShardClient shard =
        reply.getStatus() == Status.DECLINED ? residences.get(call.getShard()) : null;
    return shard != null && shard.isLate() ? reply.setHostIsLate(true) : reply;
  }
}
