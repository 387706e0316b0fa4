package io.tenure.edge.routing;

import io.tenure.edge.Answerable;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.wire.Reply;
import java.util.List;

/** A call that a client has made by itself, and not in a socket's order. */
public final class ClientCall extends RoutedCall {
  private final Answerable to;
  private final long tag;

  /** The other reads that this one answers. They are never started, unless they cannot share. */
  private List<PendingCall> sharers = List.of();

  public ClientCall(Router router, Invocation invocation, Answerable to, long tag) {
    super(router, invocation);
    this.to = to;
    this.tag = tag;
  }

  public void startOrShare() {
    if (invocation.fromQuery() && !invocation.body().hasKey()) {
      var _ = router.gets.add(this);
    } else {
      start();
    }
  }

  @Override
  protected int touch() {
    return super.touch() + route.shard() + (to.isGone() ? 1 : 0);
  }

  @Override
  protected void sendFor(List<PendingCall> others) {
    sharers = others;
    start();
  }

  @Override
  protected void arrived(Result result, Reply reply) {
    router.gets.release(this);
    to.answer(tag, result);
    for (int i = 0; i < sharers.size(); i++) {
      var other = (ClientCall) sharers.get(i);
      if (reply != null && reply.getHasRandomId()) {
        other.start();
      } else {
        other.to.answer(other.tag, result);
      }
    }
  }
}
