package io.tenure.testkit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A WebSocket on one object. What comes down is sorted into two queues, since neither is ordered
 * against the other: the feed (hello, event and reset) and the answers to calls (result and error).
 */
public final class Socket implements AutoCloseable {
  /** What RFC 6455 reserves for a connection that ended without a close frame. */
  public static final int CLOSED_ABNORMALLY = 1006;

  private final Inbox inbox;
  private final WebSocket webSocket;

  private Socket(Inbox inbox, WebSocket webSocket) {
    this.inbox = inbox;
    this.webSocket = webSocket;
  }

  public static Socket open(WebSocket.Builder builder, URI url) {
    var inbox = new Inbox();
    builder.connectTimeout(Patience.LIMIT);
    return new Socket(inbox, builder.buildAsync(url, inbox).join());
  }

  public void call(long id, String method, String jsonArguments) {
    send(callFrame(id, method, jsonArguments).toString());
  }

  public void call(long id, String method, String jsonArguments, String key) {
    send(callFrame(id, method, jsonArguments).put("key", key).toString());
  }

  private static ObjectNode callFrame(long id, String method, String jsonArguments) {
    ObjectNode frame = Json.object().put("t", "call").put("id", id).put("method", method);
    return frame.set("args", Json.parse(jsonArguments));
  }

  public synchronized void send(String frame) {
    webSocket.sendText(frame, true).join();
  }

  /** Stops reading from the connection after one more frame, as a stalled browser tab does. */
  public void stall() {
    inbox.stalled = true;
  }

  public void resume() {
    inbox.stalled = false;
    webSocket.request(1);
  }

  public JsonNode nextInFeed() {
    return next(inbox.feed);
  }

  public JsonNode nextAnswer() {
    return next(inbox.answers);
  }

  private JsonNode next(BlockingQueue<JsonNode> frames) {
    JsonNode frame = Unchecked.get(() -> frames.poll(Patience.LIMIT.toMillis(), MILLISECONDS));
    if (frame == null) {
      throw new AssertionError("no frame came within " + Patience.LIMIT);
    }
    if (frame.isMissingNode()) {
      frames.add(frame);
      throw new AssertionError("expected a frame, but the socket closed with " + awaitCloseCode());
    }
    return frame;
  }

  public String subprotocol() {
    return webSocket.getSubprotocol();
  }

  public boolean isOpen() {
    return !inbox.closeCode.isDone();
  }

  public int awaitCloseCode() {
    return Unchecked.get(() -> inbox.closeCode.get(Patience.LIMIT.toMillis(), MILLISECONDS));
  }

  @Override
  public void close() {
    webSocket.abort();
  }

  private static final class Inbox implements WebSocket.Listener {
    final BlockingQueue<JsonNode> feed = new LinkedBlockingQueue<>();
    final BlockingQueue<JsonNode> answers = new LinkedBlockingQueue<>();
    final CompletableFuture<Integer> closeCode = new CompletableFuture<>();
    volatile boolean stalled;
    private final StringBuilder text = new StringBuilder();

    @Override
    public CompletionStage<?> onText(WebSocket from, CharSequence part, boolean last) {
      text.append(part);
      if (last) {
        JsonNode frame = Json.parse(text.toString());
        text.setLength(0);
        switch (frame.path("t").asString()) {
          case "result", "error" -> answers.add(frame);
          default -> feed.add(frame);
        }
      }
      if (!stalled) {
        from.request(1);
      }
      return null;
    }

    @Override
    public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
      closed(code);
      return null;
    }

    @Override
    public void onError(WebSocket from, Throwable error) {
      closed(CLOSED_ABNORMALLY);
    }

    /** Wakes whoever waits for a frame that can no longer come. */
    private void closed(int code) {
      closeCode.complete(code);
      feed.add(MissingNode.getInstance());
      answers.add(MissingNode.getInstance());
    }
  }
}
