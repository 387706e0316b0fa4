package io.tenure.torture.load;

import io.tenure.testkit.Client;
import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry.Call;
import io.tenure.torture.history.Entry.Frame;
import io.tenure.torture.history.Entry.Frame.Kind;
import io.tenure.torture.history.Json;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.net.URI;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** One WebSocket, recorded as its frames arrive. One thread at a time may call on it. */
final class Session implements WebSocket.Listener {
  static final long FROM_NOW = -1;

  private static final Duration PATIENCE = Duration.ofSeconds(12);
  private static final AtomicInteger NUMBERS = new AtomicInteger();

  private final int number = NUMBERS.incrementAndGet();
  private final Recorder recorder;
  private final Edge edge;
  private final Name object;
  private final Map<Integer, CompletableFuture<Answer>> unanswered = new ConcurrentHashMap<>();
  private final StringBuilder partialText = new StringBuilder();
  private WebSocket socket;
  private JsonNode lastMessage;
  private int lastCallId;
  private volatile long lastSeq;
  private volatile boolean over;

  private Session(Recorder recorder, Edge edge, Name object) {
    this.recorder = recorder;
    this.edge = edge;
    this.object = object;
  }

  /** Returns a session that is already over if the edge would not have it. */
  static Session open(Recorder recorder, Edge edge, Name object, long after) {
    var session = new Session(recorder, edge, object);
    String query = after == FROM_NOW ? "" : "?after=" + after;
    var client = new Client(edge.url());
    URI url = client.socketUrl(Caller.pathOf(object) + query);
    session.advance(Kind.OPEN, after, null);
    try {
      session.socket =
          client.socketBuilder().connectTimeout(PATIENCE).buildAsync(url, session).join();
    } catch (CompletionException e) {
      session.broke(e.getCause().toString());
    }
    return session;
  }

  Edge edge() {
    return edge;
  }

  boolean isOver() {
    return over;
  }

  /** The number of the last event that this socket has had, or needs no more. */
  long lastSeq() {
    return lastSeq;
  }

  /** Sends a call without waiting for earlier ones. The future never fails. */
  CompletableFuture<Call> call(Request request) {
    int id = ++lastCallId;
    var message = Json.object().put("t", "call").put("id", id).put("method", request.method());
    message.set("args", request.args());
    if (request.key() != null) {
      message.put("key", request.key());
    }
    var answer = new CompletableFuture<Answer>();
    unanswered.put(id, answer);
    long sentMicros = recorder.nowMicros();
    CompletableFuture<Call> recorded =
        answer
            .completeOnTimeout(
                Answer.unknown(Answer.GAVE_UP), PATIENCE.toMillis(), TimeUnit.MILLISECONDS)
            .thenApply(outcome -> record(sentMicros, request, outcome));
    try {
      socket.sendText(message.toString(), true).join();
    } catch (CompletionException e) {
      broke(e.getCause().toString());
    }
    return recorded;
  }

  /** Any thread may ping. If the other end is gone, that shows as the socket breaking. */
  void ping() {
    if (!over) {
      var _ = socket.sendPing(ByteBuffer.allocate(0));
    }
  }

  /** Closes the socket, on record as having waited for the events up to this one. */
  void leave(long awaitedSeq) {
    end(Kind.LEFT, awaitedSeq, null);
    if (socket != null) {
      socket.abort();
    }
  }

  private Call record(long sentMicros, Request request, Answer answer) {
    var call =
        new Call(
            sentMicros,
            recorder.nowMicros(),
            edge.id(),
            number,
            Call.Purpose.LOAD,
            request,
            answer);
    recorder.add(call);
    return call;
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partialText.append(text);
    if (last) {
      receive(Json.parse(partialText.toString()));
      partialText.setLength(0);
    }
    from.request(1);
    return null;
  }

  private void receive(JsonNode frame) {
    long seq = frame.path("seq").asLong(-1);
    switch (frame.path("t").asString("")) {
      case "hello" -> advance(Kind.HELLO, seq, null);
      case "event" -> advance(Kind.EVENT, seq, frame.get("data"));
      case "reset" -> advance(Kind.RESET, seq, null);
      case "message" -> checkMessage(frame.get("data"));
      case "missed" -> {}
      case "result" -> answer(frame, Answer.ok(frame.get("value")));
      case "error" -> answer(frame, Answer.problem(frame.path("error")));
      default -> broke("a frame of no known kind: " + frame);
    }
  }

  /** A scratchpad's messages name their socket, and carry rising numbers. Some may be lost. */
  private void checkMessage(JsonNode message) {
    boolean follows =
        lastMessage == null
            || (message.path("socket").equals(lastMessage.path("socket"))
                && message.path("number").asLong() > lastMessage.path("number").asLong());
    recorder.observe(
        Promise.SOCKETS,
        follows,
        "on socket %d, %s follows %s".formatted(number, message, lastMessage));
    lastMessage = message;
  }

  private void answer(JsonNode frame, Answer answer) {
    CompletableFuture<Answer> waiting = unanswered.remove(frame.path("id").asInt(0));
    if (waiting == null) {
      broke("an answer to no call: " + frame);
    } else {
      waiting.complete(answer);
    }
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    broke(code + " " + reason);
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable error) {
    broke(error.toString());
  }

  private void broke(String why) {
    end(Kind.BROKEN, lastSeq, Json.MAPPER.stringNode(why));
  }

  private synchronized void advance(Kind kind, long seq, JsonNode data) {
    if (!over) {
      recorder.add(new Frame(recorder.nowMicros(), edge.id(), number, object, kind, seq, data));
      lastSeq = seq;
    }
  }

  private synchronized void end(Kind kind, long seq, JsonNode why) {
    if (!over) {
      recorder.add(new Frame(recorder.nowMicros(), edge.id(), number, object, kind, seq, why));
      over = true;
    }
    List.copyOf(unanswered.values())
        .forEach(waiting -> waiting.complete(Answer.unknown(Answer.DISCONNECTED)));
  }
}
