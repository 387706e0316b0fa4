package io.tenure.raft.jraft;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.google.protobuf.Message;
import io.tenure.loop.CpuLoad;
import io.tenure.loop.Loop;
import io.tenure.raft.log.Slack;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * JRaft's requests to one peer, on their way to {@link RaftCalls}. JRaft sends each entry as it
 * comes. While the peer has {@link Slack}, consecutive appends are joined into one, whose answer
 * stands for them all. Only heartbeats overtake. Any thread may send.
 *
 * <p>Followers that are equally near have no slack. While the cores are idle both get each entry at
 * once, and hide each other's hiccups. Otherwise the {@linkplain Slack#isRunnerUp runner-up}'s
 * appends are joined too, for as long as entries commit promptly without it. See
 * journal/entries-without-distance.md.
 */
final class Appends {
  private static final int MOST_BYTES = 256 << 10;

  /** A timer costs about as much as it could save. */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  /** An entry that has not committed after one or two of these goes to the runner-up. */
  private static final long PATIENCE_NANOS = Duration.ofMillis(5).toNanos();

  /** For so long afterwards, all entries go to it at once. */
  private static final long NEEDED_NANOS = Duration.ofMillis(20).toNanos();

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
  private final LongSupplier committedIndex;
  private long neededUntilNanos;
  private Joined waiting;
  private long sentNanos;

  Appends(String peer, Sender sender, Slack slack, Loop loop, LongSupplier committedIndex) {
    this.peer = peer;
    this.sender = sender;
    this.slack = slack;
    this.loop = loop;
    this.committedIndex = committedIndex;
    this.sentNanos = loop.nanoTime();
    this.neededUntilNanos = sentNanos;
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
    long nowNanos = loop.nanoTime();
    boolean isUnneeded =
        loop.cpuLoad() != CpuLoad.LIGHT
            && nowNanos - neededUntilNanos >= 0
            && slack.isRunnerUp(peer);
    long waitNanos =
        sentNanos + (isUnneeded ? Slack.MOST_NANOS : slack.sendIntervalNanos(peer)) - nowNanos;
    Joined joined = waiting;
    if (waitNanos < LEAST_WAIT_NANOS || joined.request.getData().size() >= MOST_BYTES) {
      flush();
    } else if (isFirst && isUnneeded) {
      watchCommits(joined);
    } else if (isFirst) {
      loop.after(waitNanos, () -> flushIfWaiting(joined));
    }
  }

  private synchronized void flushIfWaiting(Joined joined) {
    if (joined.equals(waiting)) {
      flush();
    }
  }

  private void watchCommits(Joined joined) {
    long index = joined.lastIndex();
    loop.after(PATIENCE_NANOS, () -> flushOrWatch(joined, committedIndex.getAsLong() < index));
  }

  private synchronized void flushOrWatch(Joined joined, boolean isCommitLate) {
    if (!joined.equals(waiting)) {
      return;
    }
    if (isCommitLate) {
      neededUntilNanos = loop.nanoTime() + NEEDED_NANOS;
    }
    if (isCommitLate || loop.nanoTime() - sentNanos >= Slack.MOST_NANOS) {
      flush();
    } else {
      watchCommits(joined);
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
