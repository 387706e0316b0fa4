package io.tenure.code;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.host.code.CodeSource;
import io.tenure.host.code.CodeVersion;
import io.tenure.runtime.Limits;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Bundle;
import io.tenure.wire.BundlePiece;
import io.tenure.wire.Call;
import io.tenure.wire.CallRouter;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.CodeReply;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.Deployment;
import io.tenure.wire.Generations;
import io.tenure.wire.Leader;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.Rejections;
import io.tenure.wire.Reply;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.SignedBundle;
import io.tenure.wire.SignedDeployment;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one host process up to date with the registry. It reads the registry when one of the host's
 * loops or an edge asks it to, checks the deployer's signature, and has the code loaded.
 *
 * <p>A request is only a reason to look, and so needs no trust. Whether the host may run what it
 * has is decided elsewhere, by {@link io.tenure.host.object.DeploymentFence}.
 */
public final class CodeFollower implements CodeSource, Receiver {
  private static final Logger log = LoggerFactory.getLogger(CodeFollower.class);

  private static final Duration TICK = Duration.ofMillis(100);

  /**
   * A standby that has missed a deploy hears of it from no shard, and should not wait to be needed.
   */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(30);

  private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
  private static final long REFUSED_RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Well within the time after which a {@link DeployRelay} takes a host for silent. */
  private static final long REPLY_NANOS = Duration.ofMillis(700).toNanos();

  private static final int CALL_MILLIS = 5000;
  private static final long PATIENCE_NANOS = Duration.ofSeconds(30).toNanos();

  private final Context context;
  private final CallRouter router;
  private final DeployTrust trust;
  private final CodeLoader loader;
  private final GroupClient asker;

  /** Those that the reading under way serves, and those that came after it began. */
  private final List<Runnable> served = new ArrayList<>();

  private final List<Runnable> waiting = new ArrayList<>();
  private boolean isReading;

  private List<SignedBundle> preparing = List.of();
  private CompletableFuture<List<CodeReply.Types>> prepared;

  private volatile Optional<String> trouble = Optional.empty();

  private volatile Optional<String> signedFor = Optional.empty();

  /** The router must belong to the context's loop. */
  public CodeFollower(Context context, CallRouter router, DeployTrust trust, CodeLoader loader) {
    this.context = context;
    this.router = router;
    this.trust = trust;
    this.loader = loader;
    this.asker = new GroupClient(context);
    context.loop().every(TICK, asker::tick);
    context.loop().every(POLL_INTERVAL, this::poll);
    loader.admitThrough(this::admit);
    if (loader.present().deployment() == CodeVersion.UNADMITTED) {
      context.loop().after(RETRY_NANOS, this::poll);
    }
  }

  /** Why the host cannot run the cluster's deployment, if it cannot. Any thread may ask. */
  public Optional<String> trouble() {
    return trouble;
  }

  /** The cluster that this host's code is meant for, once it is loaded. Any thread may ask. */
  public Optional<String> signedFor() {
    return signedFor;
  }

  @Override
  public CodeVersion present() {
    return loader.present();
  }

  @Override
  public void catchUp(Runnable then) {
    context.loop().execute(() -> enqueue(then));
  }

  private void enqueue(Runnable then) {
    waiting.add(then);
    if (!isReading) {
      read();
    }
  }

  private void poll() {
    if (!isReading && present().deployment() != 0) {
      read();
    }
  }

  private void read() {
    isReading = true;
    served.addAll(waiting);
    waiting.clear();
    if (!context.layout().canServe() || Generations.awaitsRestore(context.layout().map())) {
      context.loop().after(RETRY_NANOS, this::read);
      return;
    }
    ask(
        RegistryCalls.CURRENT,
        ByteString.EMPTY,
        reply -> {
          if (reply.getStatus() == Status.OK) {
            takeUp(reply.getValue());
          } else {
            context.loop().after(RETRY_NANOS, this::read);
          }
        });
  }

  private void takeUp(ByteString current) {
    try {
      SignedDeployment signed = Bundles.parse(SignedDeployment.parser(), current);
      if (Deployments.open(signed).getNumber() <= present().deployment()) {
        caughtUp();
        return;
      }
      Deployment deployment =
          current.isEmpty() ? Deployment.getDefaultInstance() : trust.open(signed);
      if (!current.isEmpty() && !mayBeOurs(deployment.getCluster(), context.layout().map())) {
        throw new CodeRefused("it was made for another cluster");
      }
      whenDone(
          loader.install(deployment, this::fetch),
          _ -> {
            String own = context.layout().map().getCluster();
            signedFor = Optional.of(current.isEmpty() ? own : deployment.getCluster());
            caughtUp();
          },
          this::failed);
    } catch (CodeRefused e) {
      failed(e.getMessage());
    }
  }

  /** A restored cluster has a new id, and the deployment of a cluster from which it stems. */
  private static boolean mayBeOurs(String cluster, ClusterMap map) {
    return cluster.equals(map.getCluster())
        || map.getRestore().getAncestorsList().contains(cluster)
        || Generations.lacksAncestors(map);
  }

  private void caughtUp() {
    trouble = Optional.empty();
    List<Runnable> tasks = List.copyOf(served);
    served.clear();
    isReading = false;
    if (!waiting.isEmpty()) {
      read();
    }
    tasks.forEach(Runnable::run);
  }

  private void failed(String why) {
    Optional<String> found = Optional.of(RegistryCalls.CANNOT_RUN + why);
    if (!found.equals(trouble)) {
      log.error("Serving no objects, since {}", found.get());
    }
    trouble = found;
    context.loop().after(REFUSED_RETRY_NANOS, this::read);
  }

  private CompletableFuture<ByteString> fetch(Bundle bundle, int index) {
    BundlePiece wanted =
        BundlePiece.newBuilder().setSha256(bundle.getSha256()).setIndex(index).build();
    return insist(RegistryCalls.PIECE, wanted)
        .thenApply(reply -> valueOf(reply, "cannot fetch the bundle: "));
  }

  private CompletableFuture<?> admit(ShapeOffer offer) {
    return insist(RegistryCalls.ADMIT, offer)
        .thenApply(
            reply ->
                valueOf(
                    reply,
                    reply.getStatus() == Status.REJECTED ? "" : "cannot record its shapes: "));
  }

  private static ByteString valueOf(Reply reply, String startOfRefusal) {
    if (reply.getStatus() != Status.OK) {
      throw new CodeRefused(startOfRefusal + Rejections.decode(reply.getValue()).getDetail());
    }
    return reply.getValue();
  }

  /** Repeats a call until the registry has decided on it, or for too long. Any thread may call. */
  private CompletableFuture<Reply> insist(String method, Message argument) {
    var last = new CompletableFuture<Reply>();
    context
        .loop()
        .execute(() -> insistUntil(context.nanoTime() + PATIENCE_NANOS, method, argument, last));
    return last;
  }

  private void insistUntil(
      long deadlineNanos, String method, Message argument, CompletableFuture<Reply> last) {
    ask(
        method,
        argument.toByteString(),
        reply -> {
          if (reply.getStatus() == Status.OK
              || reply.getStatus() == Status.REJECTED
              || context.nanoTime() - deadlineNanos > 0) {
            last.complete(reply);
          } else {
            context
                .loop()
                .after(RETRY_NANOS, () -> insistUntil(deadlineNanos, method, argument, last));
          }
        });
  }

  private void ask(String method, ByteString argument, Consumer<Reply> then) {
    boolean writes = method.equals(RegistryCalls.ADMIT);
    Call.Builder call =
        Call.newBuilder()
            .setObject(RegistryCalls.OBJECT)
            .setMethod(method)
            .setArguments(argument)
            .setTimeLeftMillis(CALL_MILLIS)
            .setOrigin(ObjectOrigin.newBuilder().setReadOnly(!writes).setIsIndependent(writes));
    router.route(call.build(), () -> true, then);
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case CodeRequest request when request.getBundlesCount() > 0 ->
          prepare(new Pending(from, request));
      case CodeRequest request -> follow(new Pending(from, request));
      case Answer answer -> asker.answered(answer);
      case Leader leader -> asker.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    asker.linkLost(node);
  }

  /** The edge asks again until it has the result, and all its requests share one loading. */
  private void prepare(Pending pending) {
    List<SignedBundle> bundles = pending.request.getBundlesList();
    try {
      if (!bundles.equals(preparing)) {
        if (bundles.size() > 2) {
          throw new CodeRefused("a deployment runs two bundles at most");
        }
        trust.verifyAll(bundles);
        if (prepared != null && !prepared.isDone()) {
          pending.replyAtTheLatest(() -> {});
          return;
        }
        prepared = loader.prepare(bundles, this::fetch);
        preparing = bundles;
      }
    } catch (CodeRefused e) {
      pending.reply(CodeReply.newBuilder().setRefusal(e.getMessage()));
      return;
    }
    Consumer<CodeReply.Builder> report =
        reply -> {
          if (!pending.isAnswered && bundles.equals(preparing)) {
            preparing = List.of();
          }
          pending.reply(reply);
        };
    whenDone(
        prepared,
        types -> report.accept(CodeReply.newBuilder().addAllTypes(types)),
        why -> report.accept(CodeReply.newBuilder().setRefusal(why)));
    pending.replyAtTheLatest(() -> {});
  }

  private void follow(Pending pending) {
    Runnable then =
        () -> {
          pending.request.getShardsList().stream()
              .distinct()
              .filter(context.layout()::isShard)
              .forEach(this::raiseMark);
          if (pending.request.getAsksForFields()) {
            describeFields(pending);
          } else {
            pending.reply(CodeReply.newBuilder());
          }
        };
    enqueue(then);
    pending.replyAtTheLatest(
        () -> {
          // A host that cannot catch up must not collect these for ever.
          if (trouble.isPresent()) {
            served.remove(then);
            waiting.remove(then);
          }
        });
  }

  private void describeFields(Pending pending) {
    whenDone(
        loader.fields().thenApply(ShapeBytes::ofTypes),
        fields -> pending.reply(CodeReply.newBuilder().setFields(fields)),
        why -> pending.reply(CodeReply.newBuilder().setRefusal(why)));
  }

  private void raiseMark(int shard) {
    long deadlineNanos = context.nanoTime() + Duration.ofMillis(CALL_MILLIS).toNanos();
    Question.Builder question = Question.newBuilder().setRaiseMark(present().deployment());
    asker.ask(shard, question, () -> context.nanoTime() - deadlineNanos < 0, _ -> {});
  }

  private <T> void whenDone(
      CompletableFuture<T> work, Consumer<T> then, Consumer<String> otherwise) {
    var _ =
        work.whenComplete(
            (result, failure) ->
                context
                    .loop()
                    .execute(
                        failure == null
                            ? () -> then.accept(result)
                            : () -> otherwise.accept(reasonOf(failure))));
  }

  private static String reasonOf(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return Limits.shorten(cause instanceof CodeRefused ? cause.getMessage() : cause.toString());
  }

  /** An edge's request, which gets one reply. */
  private final class Pending {
    final Address edge;
    final CodeRequest request;
    boolean isAnswered;

    Pending(Address edge, CodeRequest request) {
      this.edge = edge;
      this.request = request;
    }

    void reply(CodeReply.Builder reply) {
      if (!isAnswered) {
        isAnswered = true;
        context
            .outbox()
            .send(edge, reply.setId(request.getId()).setDeployment(present().deployment()).build());
      }
    }

    /** If the work takes longer, an empty reply shows that this host is alive and at it. */
    void replyAtTheLatest(Runnable afterwards) {
      context
          .loop()
          .after(
              REPLY_NANOS,
              () -> {
                reply(CodeReply.newBuilder());
                afterwards.run();
              });
    }
  }
}
