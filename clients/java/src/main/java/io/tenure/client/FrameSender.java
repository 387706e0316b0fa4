package io.tenure.client;

import java.net.http.WebSocket;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends text frames up one socket, which takes only one at a time. Any thread may use it. Of the
 * presences that wait for their turn, only the latest is kept.
 */
final class FrameSender {
  private final WebSocket socket;
  private final Queue<String> waiting = new ArrayDeque<>();
  private String waitingPresence;
  private boolean isSending;

  FrameSender(WebSocket socket) {
    this.socket = socket;
  }

  synchronized void send(String frame) {
    waiting.add(frame);
    sendNext();
  }

  synchronized void sendPresence(String frame) {
    waitingPresence = frame;
    sendNext();
  }

  /** After a failure nothing more is sent. The reader sees the socket end, and replaces it. */
  private void sendNext() {
    if (isSending || (waiting.isEmpty() && waitingPresence == null)) {
      return;
    }
    String frame = waiting.poll();
    if (frame == null) {
      frame = waitingPresence;
      waitingPresence = null;
    }
    isSending = true;
    var _ = socket.sendText(frame, true).thenRun(this::sent);
  }

  private synchronized void sent() {
    isSending = false;
    sendNext();
  }
}
