package io.tenure.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;

/** What a viewer shows the others, on one socket after another. Any thread may use it. */
final class OwnPresence {
  private static final int MAX_BYTES = 1024;
  private static final int RETRY_MILLIS = 250;

  private String frame;
  private FrameSender sender;
  private boolean willResend;

  void set(Object data) {
    String json = Encoding.asJson(data);
    if (json.getBytes(UTF_8).length > MAX_BYTES) {
      throw new IllegalArgumentException("a presence is at most " + MAX_BYTES + " bytes of JSON");
    }
    synchronized (this) {
      frame = "{\"t\":\"presence\",\"data\":" + json + "}";
      send();
    }
  }

  synchronized void connected(FrameSender sender) {
    this.sender = sender;
    send();
  }

  /** The edge has refused the presence for now, as when its caller is over a rate. */
  synchronized void resendLater() {
    if (!willResend) {
      willResend = true;
      CompletableFuture.delayedExecutor(RETRY_MILLIS, MILLISECONDS).execute(this::resend);
    }
  }

  private synchronized void resend() {
    willResend = false;
    send();
  }

  private void send() {
    if (sender != null && frame != null) {
      sender.sendPresence(frame);
    }
  }
}
