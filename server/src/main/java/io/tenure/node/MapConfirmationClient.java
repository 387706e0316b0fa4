package io.tenure.node;

import com.google.protobuf.Message;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.raft.MapConfirmer;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Leader;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Asks the coordinators for the version of their map, and waits until this node has that version.
 * One question serves all the replicas that wanted it before it was sent.
 */
final class MapConfirmationClient implements MapConfirmer, Receiver {
  private static final long TICK_NANOS = Duration.ofMillis(50).toNanos();

  private final Context context;
  private final GroupClient groupClient;
  private final List<CompletableFuture<Void>> unasked = new ArrayList<>();
  private final List<CompletableFuture<Void>> asked = new ArrayList<>();

  /** 0 until the question that is under way has been answered. */
  private long confirmedVersion;

  MapConfirmationClient(Context context) {
    this.context = context;
    this.groupClient = new GroupClient(context);
  }

  /** The coordinators' own group has nobody to ask. */
  @Override
  public Future<?> confirmFor(int group) {
    var confirmed = new CompletableFuture<Void>();
    if (group == Layout.MAP_GROUP) {
      confirmed.complete(null);
    } else {
      context.loop().execute(() -> enqueue(confirmed));
    }
    return confirmed;
  }

  private void enqueue(CompletableFuture<Void> confirmed) {
    boolean isIdle = unasked.isEmpty() && asked.isEmpty();
    unasked.add(confirmed);
    if (isIdle) {
      tick();
    }
  }

  private void tick() {
    groupClient.tick();
    // The layout is published only after the replicas have been given its map.
    if (confirmedVersion > 0 && context.layout().map().getVersion() >= confirmedVersion) {
      asked.forEach(confirmed -> confirmed.complete(null));
      asked.clear();
      confirmedVersion = 0;
    }
    if (asked.isEmpty() && !unasked.isEmpty()) {
      asked.addAll(unasked);
      unasked.clear();
      ask();
    }
    if (!asked.isEmpty()) {
      context.loop().after(TICK_NANOS, this::tick);
    }
  }

  private void ask() {
    Question.Builder question =
        Question.newBuilder().setConfirmMap(Question.Plain.getDefaultInstance());
    groupClient.ask(Layout.MAP_GROUP, question, () -> true, this::answered);
  }

  private void answered(Answer answer) {
    confirmedVersion = answer.getMapVersion();
    if (confirmedVersion == 0) {
      // Coordinators that have no map yet can confirm none.
      context.loop().after(TICK_NANOS, this::ask);
    }
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Answer answer -> groupClient.answered(answer);
      case Leader leader -> groupClient.heardOf(leader);
      default -> {}
    }
  }

  @Override
  public void linkLost(String node) {
    groupClient.linkLost(node);
  }
}
