package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.tenure.loop.Loop;
import io.tenure.raft.log.Slack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * JRaft's requests to one peer, on their way to {@link RaftCalls}. JRaft sends each entry as it
 * comes. While the peer has {@link Slack}, consecutive appends are joined into one, whose answer
 * stands for them all. Only heartbeats overtake. Any thread may send.
 */
final class Appends {
  private static final int MOST_BYTES = 256 << 10;

  /** A timer costs about as much as it could save. */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  @FunctionalInterface
  interface Sender {
    void send(String peer, Message request, InvokeCallback done, long timeoutMillis);
  }

  private static final class Joined {
    AppendEntriesRequest.Builder request;
    long timeoutMillis;
    final List<InvokeCallback> callbacks = new ArrayList<>();

    long lastIndex() {
      return request.getPrevLogIndex() + request.getEntriesCount();
    }
  }

  private final String peer;
  private final Sender sender;
  private final Slack slack;
  private final Loop loop;
  private Joined waiting;
  private long sentNanos;

  Appends(String peer, Sender sender, Slack slack, Loop loop) {
    this.peer = peer;
    this.sender = sender;
    this.slack = slack;
    this.loop = loop;
    this.sentNanos = loop.nanoTime();
  }

  /** A probe has no entries either, but it has empty data, where a heartbeat has none. */
  static boolean isHeartbeat(AppendEntriesRequest request) {
    return request.getEntriesCount() == 0 && !request.hasData();
  }

  static boolean isProbe(AppendEntriesRequest request) {
    return request.getEntriesCount() == 0 && request.hasData();
  }

  synchronized void send(Message request, InvokeCallback done, long timeoutMillis) {
    switch (request) {
      case AppendEntriesRequest append when append.getEntriesCount() > 0 ->
          join(append, done, timeoutMillis);
      case AppendEntriesRequest append when isHeartbeat(append) ->
          sender.send(peer, request, timed(done), timeoutMillis);
      default -> {
        flush();
        sender.send(peer, request, done, timeoutMillis);
      }
    }
  }

  private void join(AppendEntriesRequest append, InvokeCallback done, long timeoutMillis) {
    if (waiting != null
        && (append.getTerm() != waiting.request.getTerm()
            || append.getPrevLogIndex() != waiting.lastIndex())) {
      flush();
    }
    boolean isFirst = waiting == null;
    if (isFirst) {
      waiting = new Joined();
      waiting.request = append.toBuilder();
      waiting.timeoutMillis = timeoutMillis;
    } else {
      waiting
          .request
          .addAllEntries(append.getEntriesList())
          .setData(waiting.request.getData().concat(append.getData()))
          .setCommittedIndex(append.getCommittedIndex());
    }
    waiting.callbacks.add(done);
    long waitNanos = sentNanos + slack.sendIntervalNanos(peer) - loop.nanoTime();
    if (waitNanos < LEAST_WAIT_NANOS || waiting.request.getData().size() >= MOST_BYTES) {
      flush();
    } else if (isFirst) {
      Joined joined = waiting;
      loop.after(waitNanos, () -> flushIfWaiting(joined));
    }
  }

  private synchronized void flushIfWaiting(Joined joined) {
    if (joined.equals(waiting)) {
      flush();
    }
  }

  private void flush() {
    if (waiting == null) {
      return;
    }
    long lastIndex = waiting.lastIndex();
    List<InvokeCallback> callbacks = waiting.callbacks;
    InvokeCallback done =
        (response, failure) -> {
          if (response instanceof AppendEntriesResponse answer && answer.getSuccess()) {
            slack.saved(peer, lastIndex);
          }
          callbacks.forEach(callback -> callback.complete(response, failure));
        };
    sender.send(peer, waiting.request.build(), done, waiting.timeoutMillis);
    waiting = null;
    sentNanos = loop.nanoTime();
  }

  private InvokeCallback timed(InvokeCallback done) {
    long sinceNanos = loop.nanoTime();
    return (response, failure) -> {
      if (response != null) {
        slack.answeredHeartbeat(peer, loop.nanoTime() - sinceNanos);
      }
      done.complete(response, failure);
    };
  }
}
