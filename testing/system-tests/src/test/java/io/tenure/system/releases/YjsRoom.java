package io.tenure.system.releases;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.tenure.testkit.Client;
import io.tenure.testkit.Json;
import io.tenure.testkit.Patience;
import java.io.IOException;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/**
 * As much of the y-websocket protocol as it takes to send an update and to fetch a document,
 * without npm. Its numbers and strings are encoded as protobuf's are.
 */
public final class YjsRoom implements WebSocket.Listener, AutoCloseable {
  private static final int SYNC = 0;
  private static final int STATE_VECTOR = 0;
  private static final int DIFFERENCE = 1;
  private static final ByteString NOTHING = ByteString.copyFrom(new byte[] {0});
  private static final Pattern KEPT = Pattern.compile("<kept \\d+>");

  /** The state vectors that have come, and the differences. */
  private final List<BlockingQueue<ByteString>> messages =
      List.of(new LinkedBlockingQueue<>(), new LinkedBlockingQueue<>());

  private final WebSocket socket;
  private ByteString partial = ByteString.EMPTY;

  private volatile int closeCode;

  private static final class Closed extends IOException {
    final boolean asksForRetry;

    Closed(int code) {
      super("the socket was closed with " + code);
      asksForRetry = code == 1012 || code == 1013;
    }
  }

  private YjsRoom(Client edge, String path) {
    socket =
        edge.socketBuilder()
            .connectTimeout(Patience.LIMIT)
            .buildAsync(edge.socketUrl(path), this)
            .join();
  }

  /** Sends an editor's offline work, and returns once the room has it. */
  public static void upload(Client edge, String path, ByteString update)
      throws IOException, InterruptedException {
    try (var room = new YjsRoom(edge, path)) {
      room.differenceFrom(NOTHING);
      room.send(DIFFERENCE, update);
      room.differenceFrom(NOTHING);
    }
  }

  /**
   * What does not depend on how a document's structs are split or merged: its state vector, its
   * deletions, and those pieces of its text that look like {@code <kept 7>}. It must have one
   * author.
   */
  static JsonNode summary(Client edge, String path) {
    return Patience.await("the document")
        .ignoreExceptionsMatching(e -> e instanceof Closed closed && closed.asksForRetry)
        .until(() -> download(edge, path), Objects::nonNull);
  }

  private static JsonNode download(Client edge, String path)
      throws IOException, InterruptedException {
    try (var room = new YjsRoom(edge, path)) {
      String whole = room.differenceFrom(NOTHING).toString(ISO_8859_1);
      ByteString stateVector = room.next(STATE_VECTOR);
      List<String> pieces = KEPT.matcher(whole).results().map(MatchResult::group).toList();
      return Json.object()
          .put("stateVector", HexFormat.of().formatHex(stateVector.toByteArray()))
          .put("deletions", room.differenceFrom(stateVector).toString(ISO_8859_1).hashCode())
          .put("pieces", pieces.size())
          .put("text", pieces.hashCode());
    }
  }

  private ByteString differenceFrom(ByteString stateVector)
      throws IOException, InterruptedException {
    send(STATE_VECTOR, stateVector);
    return next(DIFFERENCE);
  }

  private void send(int kind, ByteString payload) throws IOException {
    var message = ByteString.newOutput();
    var out = CodedOutputStream.newInstance(message);
    out.writeUInt32NoTag(SYNC);
    out.writeUInt32NoTag(kind);
    out.writeBytesNoTag(payload);
    out.flush();
    socket.sendBinary(message.toByteString().asReadOnlyByteBuffer(), true).join();
  }

  private ByteString next(int kind) throws IOException, InterruptedException {
    ByteString message = messages.get(kind).poll(Patience.LIMIT.toSeconds(), SECONDS);
    if (message == null) {
      throw new IOException("the room has not answered");
    }
    if (message.isEmpty()) {
      throw new Closed(closeCode);
    }
    return message.substring(2).newCodedInput().readBytes();
  }

  @Override
  public CompletionStage<?> onBinary(WebSocket from, ByteBuffer part, boolean last) {
    partial = partial.concat(ByteString.copyFrom(part));
    if (last) {
      if (partial.byteAt(0) == SYNC && partial.byteAt(1) < messages.size()) {
        messages.get(partial.byteAt(1)).add(partial);
      }
      partial = ByteString.EMPTY;
    }
    from.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int code, String reason) {
    closeCode = code;
    messages.forEach(queue -> queue.add(ByteString.EMPTY));
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}
