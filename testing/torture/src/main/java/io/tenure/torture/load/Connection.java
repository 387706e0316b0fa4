package io.tenure.torture.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.testkit.Call;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Reply;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.net.SocketFactory;

/**
 * One kept-alive HTTP/1.1 connection, for one thread. The JDK's client slows to a crawl with
 * thousands of calls in flight, and a storm would then measure the client.
 */
final class Connection implements AutoCloseable {
  private final URI url;
  private final Duration timeout;
  private Socket socket;
  private InputStream in;

  Connection(URI url, Duration timeout) {
    this.url = url;
    this.timeout = timeout;
  }

  Reply send(Call call) {
    try {
      if (socket == null) {
        socket =
            Credentials.at(url)
                .<SocketFactory>map(known -> known.tls().getSocketFactory())
                .orElse(SocketFactory.getDefault())
                .createSocket(url.getHost(), url.getPort());
        socket.setSoTimeout((int) timeout.toMillis());
        in = new BufferedInputStream(socket.getInputStream(), 1024);
      }
      socket.getOutputStream().write(encode(call));
      return readReply();
    } catch (IOException e) {
      close();
      throw new UncheckedIOException(e);
    }
  }

  private byte[] encode(Call call) {
    var text = new StringBuilder(call.verb() + " " + call.path() + " HTTP/1.1\r\n");
    text.append("Host: " + url.getAuthority() + "\r\n");
    Credentials.at(url)
        .ifPresent(
            known -> text.append("Authorization: " + known.authorizationFor(call.path()) + "\r\n"));
    call.headers().forEach((name, value) -> text.append(name + ": " + value + "\r\n"));
    text.append("Content-Length: " + call.body().getBytes(UTF_8).length + "\r\n\r\n");
    return text.append(call.body()).toString().getBytes(UTF_8);
  }

  private Reply readReply() throws IOException {
    int status = Integer.parseInt(readLine().split(" ", 3)[1]);
    Map<String, List<String>> fields = new HashMap<>();
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] field = line.split(":", 2);
      fields.put(field[0], List.of(field[1]));
    }
    HttpHeaders headers = HttpHeaders.of(fields, (_, _) -> true);
    int length = (int) headers.firstValueAsLong("Content-Length").orElseThrow();
    return new Reply(status, headers, new String(in.readNBytes(length), UTF_8));
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = in.read(); next != '\n'; next = in.read()) {
      if (next < 0) {
        throw new EOFException();
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }

  /** The next call connects again. */
  @Override
  public void close() {
    try {
      if (socket != null) {
        socket.close();
      }
    } catch (IOException alreadyBroken) {
      // That will do.
    }
    socket = null;
  }
}
