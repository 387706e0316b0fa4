package io.tenure.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An edge that plays the next script on each new WebSocket, and notes its query. */
final class ScriptedSockets implements AutoCloseable {
  /** A step that closes the socket. Any other but {@link #AWAIT_TEXT} is a short frame's text. */
  static final String CLOSE = "close";

  static final String AWAIT_TEXT = "await text";

  /** A script that answers the handshake with 401. */
  static final List<String> REFUSE_TOKEN = List.of("refuse the token");

  /** A script that answers the handshake as a proxy does which has no route to an edge. */
  static final List<String> NO_ROUTE = List.of("no route");

  private static final int TEXT_FRAME = 0x81;
  private static final int MASK_BYTES = 4;

  final List<String> queries = new CopyOnWriteArrayList<>();

  private final ServerSocket server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final List<Socket> accepted = new CopyOnWriteArrayList<>();

  ScriptedSockets(List<List<String>> scripts) throws IOException {
    Thread.startVirtualThread(
        () -> {
          try {
            for (List<String> script : scripts) {
              accepted.add(server.accept());
              play(accepted.getLast(), script);
            }
          } catch (IOException | GeneralSecurityException _) {
            // The test is over, or will find that frames are missing.
          }
        });
  }

  String url() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  private void play(Socket socket, List<String> script)
      throws IOException, GeneralSecurityException {
    var in = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
    OutputStream out = socket.getOutputStream();
    String key = readHandshake(in);
    if (script.equals(REFUSE_TOKEN) || script.equals(NO_ROUTE)) {
      String status = script.equals(NO_ROUTE) ? "404 Not Found" : "401 Unauthorized";
      String head = "HTTP/1.1 " + status + "\r\nConnection: close\r\nContent-Length: 0\r\n\r\n";
      out.write(head.getBytes(ISO_8859_1));
      return;
    }
    upgrade(key, out);
    // The client has asked that nothing be sent before its first frame.
    skipFrame(in);
    for (String step : script) {
      switch (step) {
        case CLOSE -> out.write(new byte[] {(byte) 0x88, 0});
        case AWAIT_TEXT -> {
          while (skipFrame(in) != TEXT_FRAME) {}
        }
        default -> {
          String frame = "" + (char) TEXT_FRAME + (char) step.length() + step.replace('\'', '"');
          out.write(frame.getBytes(ISO_8859_1));
        }
      }
    }
  }

  /** Returns its key. */
  private String readHandshake(BufferedReader in) throws IOException {
    queries.add(in.readLine().replaceAll("^[^?]*\\?| HTTP.*", ""));
    String key = "";
    for (String line = in.readLine(); !line.isEmpty(); line = in.readLine()) {
      key = line.startsWith("Sec-WebSocket-Key: ") ? line.substring(line.indexOf(' ') + 1) : key;
    }
    return key;
  }

  private static void upgrade(String key, OutputStream out)
      throws IOException, GeneralSecurityException {
    byte[] proof = (key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(ISO_8859_1);
    String accept =
        Base64.getEncoder().encodeToString(MessageDigest.getInstance("SHA-1").digest(proof));
    String head = "HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n";
    out.write((head + "Sec-WebSocket-Accept: " + accept + "\r\n\r\n").getBytes(ISO_8859_1));
  }

  /** Returns its first byte. */
  private static int skipFrame(BufferedReader in) throws IOException {
    int first = in.read();
    if (first < 0) {
      throw new IOException("the client has gone");
    }
    long _ = in.skip(MASK_BYTES + (in.read() & 0x7fL));
    return first;
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : accepted) {
      socket.close();
    }
  }
}
