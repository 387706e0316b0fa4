package io.tenure.torture.load;

import io.tenure.testkit.Client;
import java.io.ByteArrayOutputStream;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;

/**
 * One author on one connection to a Yjs document. Unlike a real client it never uploads anything
 * twice, since that would repair whatever the server had lost.
 */
final class YjsTab implements WebSocket.Listener {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** So long that the server compacts the document every few hundred edits. */
  private static final int EDIT_LENGTH = 200;

  final long author;

  private final Map<Long, BitSet> seen = new HashMap<>();
  private final ByteArrayOutputStream frame = new ByteArrayOutputStream();
  private WebSocket socket;
  private int written;
  private volatile boolean hasDocument;
  private volatile boolean isOver;
  private volatile String nonsense;

  /** If it cannot connect, it is over from the start. */
  YjsTab(Edge edge, String document, long author) {
    this.author = author;
    var client = new Client(edge.url());
    try {
      socket =
          client
              .socketBuilder()
              .connectTimeout(TIMEOUT)
              .buildAsync(client.socketUrl("/yjs/" + document), this)
              .join();
      send(YjsUpdates.emptyState());
    } catch (CompletionException _) {
      isOver = true;
    }
  }

  /** The first edit counts as made offline, and so goes with the handshake. */
  void edit() {
    int kind = written == 0 ? YjsUpdates.MISSING_UPDATES : YjsUpdates.UPDATE;
    send(YjsUpdates.append(kind, author, written, EDIT_LENGTH));
    written += EDIT_LENGTH;
  }

  /** A machine that has lost power closes nothing, and a socket learns of that only by sending. */
  void askForAwareness() {
    send(new byte[] {3});
  }

  int written() {
    return written;
  }

  boolean hasDocument() {
    return hasDocument;
  }

  boolean isOver() {
    return isOver;
  }

  /** What was wrong with something that it received, or null. */
  String nonsense() {
    return nonsense;
  }

  /** The characters that it has received, by author. */
  synchronized Map<Long, BitSet> seen() {
    Map<Long, BitSet> copy = new HashMap<>();
    seen.forEach((writer, clocks) -> copy.put(writer, (BitSet) clocks.clone()));
    return copy;
  }

  void close() {
    isOver = true;
    if (socket != null) {
      socket.abort();
    }
  }

  private void send(byte[] message) {
    try {
      socket
          .sendBinary(ByteBuffer.wrap(message), true)
          .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
          .join();
    } catch (CompletionException _) {
      close();
    }
  }

  @Override
  public synchronized CompletionStage<?> onBinary(WebSocket from, ByteBuffer part, boolean last) {
    byte[] bytes = new byte[part.remaining()];
    part.get(bytes);
    frame.writeBytes(bytes);
    if (last) {
      try {
        take(ByteBuffer.wrap(frame.toByteArray()));
      } catch (RuntimeException e) {
        nonsense = e.toString();
      }
      frame.reset();
    }
    from.request(1);
    return null;
  }

  private void take(ByteBuffer message) {
    long kind = YjsUpdates.number(message) == YjsUpdates.SYNC ? YjsUpdates.number(message) : -1;
    if (kind == YjsUpdates.MISSING_UPDATES || kind == YjsUpdates.UPDATE) {
      var _ = YjsUpdates.number(message);
      YjsUpdates.read(message, seen);
      hasDocument = hasDocument || kind == YjsUpdates.MISSING_UPDATES;
    }
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    if (code >= 4400 && code < 4500) {
      nonsense = "it was told never to come back: " + code + " " + reason;
    }
    isOver = true;
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable error) {
    isOver = true;
  }
}
