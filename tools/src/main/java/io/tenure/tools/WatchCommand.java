package io.tenure.tools;

import io.tenure.api.Json;
import io.tenure.client.Problem;
import io.tenure.client.RemoteObject;
import io.tenure.client.Subscriber;
import io.tenure.client.Subscription;
import io.tenure.client.TenureClient;
import java.net.URI;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "watch",
    description =
        "Prints an object's events, one JSON frame to a line. It reconnects by itself, and"
            + " carries on where it was.",
    footer = "%nFor example: ./tenure watch chat/lobby --after 0")
final class WatchCommand implements Callable<Integer>, Subscriber<Json> {
  @Mixin Target target;

  // Also prints the earlier events that the object still keeps. Off because a watcher mostly wants
  // what happens now. Give it to resume without a gap. Not measured, and no journal entry treats
  // it.
  @Option(
      names = "--after",
      paramLabel = "SEQ",
      description = "Start after this event; 0 is the beginning. Default: only new events.")
  Long after;

  @Option(
      names = "--generation",
      paramLabel = "G",
      description =
          "The history that --after is from, as /v1/generation gives it. Default: 0, that of a"
              + " cluster which was never restored.")
  long generation;

  // Lets the command end by itself. Off because people watch until they interrupt it. Give it in
  // scripts. Not measured, and no journal entry treats it.
  @Option(names = "--count", paramLabel = "N", description = "Stop after this many events.")
  long remaining = Long.MAX_VALUE;

  private final CompletableFuture<Void> hasSeenEnough = new CompletableFuture<>();
  private final Set<String> reported = new HashSet<>();

  @Override
  public Integer call() {
    if (remaining < 1) {
      throw target.mistake("--count must be at least 1");
    }
    try (TenureClient client = target.connect()) {
      RemoteObject object = target.in(client);
      System.err.println("tenure: connecting to " + target.edges.getFirst());
      Subscription subscription =
          after == null
              ? object.subscribe(Json.class, this)
              : object.subscribeAfter(after, generation, Json.class, this);
      CompletableFuture.anyOf(subscription.closed(), hasSeenEnough).join();
      if (StandardOutput.isIncomplete()) {
        System.err.println("tenure: the events could not be written");
        return 1;
      }
      return 0;
    } catch (CompletionException e) {
      System.err.println("tenure: " + e.getCause().getMessage());
      return 1;
    }
  }

  @Override
  public void onEvent(Json data, long seq) {
    if (hasSeenEnough.isDone()) {
      return;
    }
    System.out.println("{\"t\":\"event\",\"seq\":" + seq + ",\"data\":" + data + "}");
    // Writing fails on a full disk, or when the output goes to a program that has ended.
    if (--remaining == 0 || System.out.checkError()) {
      hasSeenEnough.complete(null);
    }
  }

  @Override
  public void onReset(long seq) {
    System.out.println("{\"t\":\"reset\",\"seq\":" + seq + "}");
  }

  @Override
  public void onConnected(URI edge, long seq) {
    reported.clear();
    System.err.println("tenure: watching through " + edge + ", after event " + seq);
  }

  @Override
  public void onProblem(Problem problem) {
    String reason = problem.code() + ": " + problem.detail();
    if (problem.status() == 401) {
      // The command has only one token, so no other will come.
      throw new IllegalStateException(reason);
    }
    if (reported.add(reason)) {
      System.err.println("tenure: " + reason + "; trying again");
    }
  }

  @Override
  public void onDisconnected() {
    System.err.println("tenure: the connection was lost; reconnecting");
  }
}
