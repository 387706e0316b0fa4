package io.tenure.admin;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.wire.Address;
import io.tenure.wire.CodeReply;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.Formats;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Asks one host after another which types run. A host reads the registry before it answers. */
final class FieldsPoll {
  private static final long NEXT_HOST_NANOS = Duration.ofMillis(250).toNanos();

  private final Context context;
  private final Map<Long, CompletableFuture<Optional<ByteString>>> polls = new HashMap<>();

  FieldsPoll(Context context) {
    this.context = context;
  }

  /** It goes on until something completes {@code done}. */
  void ask(CompletableFuture<Optional<ByteString>> done) {
    if (context.layout().map().getFormat() < Formats.SIXTH) {
      done.complete(Optional.empty());
      return;
    }
    long id = context.random().nextLong();
    polls.put(id, done);
    askNext(id, context.random().nextInt(Integer.MAX_VALUE));
  }

  private void askNext(long id, long turn) {
    if (polls.get(id).isDone()) {
      polls.remove(id);
      return;
    }
    List<NodeInfo> hosts =
        context.layout().map().getNodesList().stream()
            .filter(it -> it.getRolesList().contains(Role.HOST))
            .filter(it -> it.getState() != NodeInfo.State.REMOVED)
            .toList();
    if (!hosts.isEmpty()) {
      Address host = Address.code(hosts.get((int) (turn % hosts.size())).getId());
      context
          .outbox()
          .send(host, CodeRequest.newBuilder().setId(id).setAsksForFields(true).build());
    }
    context.loop().after(NEXT_HOST_NANOS, () -> askNext(id, turn + 1));
  }

  void heard(CodeReply reply) {
    if (reply.hasFields() && polls.containsKey(reply.getId())) {
      polls.get(reply.getId()).complete(Optional.of(reply.getFields()));
    }
  }
}
