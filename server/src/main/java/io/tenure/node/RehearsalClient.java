package io.tenure.node;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * One connection of a {@link Rehearsal}. It speaks just enough HTTP and WebSocket for our own edge.
 * A library's client would give the compiler as much work as the edge does, and Netty's would skew
 * the profiles by which the edge's code is compiled.
 */
final class RehearsalClient implements AutoCloseable {
  private static final int PATIENCE_MILLIS = 20_000;
  private static final String PATH = "/v1/objects/rehearsal-object/";
  private static final String HEAD = " HTTP/1.1\r\nHost: localhost\r\n";
  private static final String LENGTH = "content-length:";
  private static final int TEXT_FRAME = 0x81;
  private static final int MASKED = 0x80;
  private static final int TWO_BYTE_LENGTH = 126;

  private final Socket socket = new Socket(Proxy.NO_PROXY);
  private final DataInputStream answers;
  private boolean isWebSocket;
  private int calls;

  RehearsalClient(InetSocketAddress edge) throws IOException {
    socket.connect(edge, PATIENCE_MILLIS);
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(PATIENCE_MILLIS);
    answers = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
  }

  /** All further calls then go to this object, as frames. */
  void openWebSocket(String name) throws IOException {
    write(
        "GET "
            + PATH
            + name
            + HEAD
            + "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
            + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n");
    awaitResponse("HTTP/1.1 101");
    isWebSocket = true;
  }

  /** The key is empty for a read. */
  void send(String name, String method, String arguments, String key) throws IOException {
    if (isWebSocket) {
      String call = "{\"t\":\"call\",\"id\":" + ++calls + ",\"method\":\"" + method + "\",";
      writeFrame(
          call + (key.isEmpty() ? "" : "\"key\":\"" + key + "\",") + "\"args\":" + arguments + "}");
    } else if (arguments.equals("{}")) {
      write("GET " + PATH + name + "/" + method + HEAD + "\r\n");
    } else {
      write(
          ("POST " + PATH + name + "/" + method + HEAD)
              + (key.isEmpty() ? "" : "Idempotency-Key: " + key + "\r\n")
              + ("Content-Type: application/json\r\nContent-Length: " + arguments.length())
              + ("\r\n\r\n" + arguments));
    }
  }

  /** Throws unless the call has succeeded. */
  void awaitResult() throws IOException {
    if (!isWebSocket) {
      awaitResponse("HTTP/1.1 200");
      return;
    }
    for (String frame = readFrame(); !frame.contains("\"result\""); frame = readFrame()) {
      if (frame.contains("\"error\"")) {
        throw new IOException(frame);
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void awaitResponse(String wantedStatus) throws IOException {
    String status = readLine();
    int length = 0;
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      if (line.toLowerCase(Locale.ROOT).startsWith(LENGTH)) {
        length = Integer.parseInt(line.substring(LENGTH.length()).strip());
      }
    }
    byte[] body = answers.readNBytes(length);
    if (!status.startsWith(wantedStatus)) {
      throw new IOException(status + " " + new String(body, US_ASCII));
    }
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (byte next = answers.readByte(); next != '\n'; next = answers.readByte()) {
      line.append((char) next);
    }
    return line.toString().strip();
  }

  private String readFrame() throws IOException {
    answers.skipNBytes(1);
    int length = answers.readUnsignedByte();
    return new String(
        answers.readNBytes(length == TWO_BYTE_LENGTH ? answers.readUnsignedShort() : length),
        US_ASCII);
  }

  /** Its mask is zero, which leaves the text as it is. */
  private void writeFrame(String text) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(8 + text.length()).put((byte) TEXT_FRAME);
    frame.put((byte) (MASKED | Math.min(text.length(), TWO_BYTE_LENGTH)));
    if (text.length() >= TWO_BYTE_LENGTH) {
      frame.putShort((short) text.length());
    }
    frame.putInt(0).put(text.getBytes(US_ASCII));
    socket.getOutputStream().write(frame.array(), 0, frame.position());
  }

  private void write(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }
}
