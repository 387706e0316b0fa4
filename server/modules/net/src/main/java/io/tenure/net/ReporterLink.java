package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.tenure.security.certificates.CertifiedKey;
import io.tenure.security.certificates.TrustedAuthorities;
import io.tenure.wire.Death;
import io.tenure.wire.Deaths;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ReporterOrders;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/**
 * How the crash reporter of a dead host reaches the others. It opens a connection as its host would
 * have, with the same certificate, and a {@link ReporterIntake} takes its one message. It does
 * without Netty and {@link Frame}, which would take it longer to load than a failover takes.
 */
public final class ReporterLink {
  private static final int LONGEST_MILLIS = 3000;
  private static final char[] NO_PASSWORD = {};

  private final String tlsFolder;

  /** Null without TLS, and until the folder has been usable. */
  private volatile SSLContext tls;

  /** The folder is empty for a node without TLS. */
  public ReporterLink(String tlsFolder) {
    this.tlsFolder = tlsFolder;
    readCredentials();
  }

  /** For the host: adds to the orders how the crash reporter is to greet these addresses. */
  public static ReporterOrders.Builder address(
      ReporterOrders.Builder orders, NodeInfo self, String cluster, List<String> addresses) {
    String preface = Preface.ofThisBuild(self.getId(), !orders.getTlsFolder().isEmpty()).line();
    Hello.Builder hello = Hello.newBuilder().setNode(self).setCluster(cluster).setPreface(preface);
    orders.setPreface(preface).setHello(hello.setIsCrashReporter(true).build().toByteString());
    orders.clearHosts();
    for (InetSocketAddress address : addresses.stream().map(Sockets::parse).toList()) {
      orders.addHostsBuilder().setName(address.getHostString()).setPort(address.getPort());
    }
    return orders;
  }

  private void readCredentials() {
    if (tlsFolder.isEmpty()) {
      return;
    }
    try {
      CertifiedKey own = CertifiedKey.readFrom(Path.of(tlsFolder));
      // PKCS12 would stretch the password, for a store that is only ever in memory.
      KeyStore store = KeyStore.getInstance("JKS");
      store.load(null, null);
      store.setKeyEntry("own", own.key(), NO_PASSWORD, own.chain().toArray(Certificate[]::new));
      var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, NO_PASSWORD);
      var trust = TrustedAuthorities.readFrom(Path.of(tlsFolder)).trust();
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
      // This loads half of the classes that a handshake needs.
      var engine = context.createSSLEngine();
      engine.setUseClientMode(true);
      engine.beginHandshake();
      tls = context;
    } catch (IOException | GeneralSecurityException _) {
      // The former credentials stay, as the host's do. It reports what is wrong with the files.
    }
  }

  /** Tells all the hosts at once, and returns when they have heard or within three seconds. */
  public void tell(ReporterOrders orders, Death death) throws InterruptedException {
    readCredentials();
    if (!tlsFolder.isEmpty() && tls == null) {
      return;
    }
    byte[] news = Deaths.newBuilder().addDeaths(death).build().toByteArray();
    List<Thread> callers =
        orders.getHostsList().stream()
            .map(host -> Thread.ofPlatform().daemon().start(() -> call(host, orders, news)))
            .toList();
    long endNanos = System.nanoTime() + Duration.ofMillis(LONGEST_MILLIS).toNanos();
    for (Thread caller : callers) {
      var _ = caller.join(Duration.ofNanos(endNanos - System.nanoTime()));
    }
  }

  private void call(ReporterOrders.Host host, ReporterOrders orders, byte[] news) {
    try (var plain = new Socket(Proxy.NO_PROXY)) {
      plain.connect(new InetSocketAddress(host.getName(), host.getPort()), LONGEST_MILLIS);
      plain.setSoTimeout(LONGEST_MILLIS);
      plain.setTcpNoDelay(true);
      plain.getOutputStream().write((orders.getPreface() + "\n").getBytes(US_ASCII));
      skipLine(plain.getInputStream());
      Socket socket =
          tls == null
              ? plain
              : tls.getSocketFactory().createSocket(plain, host.getName(), host.getPort(), true);
      var out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
      writeFrame(out, FrameKinds.HELLO_FIELD_NUMBER, orders.getHello().toByteArray());
      writeFrame(out, FrameKinds.DEATHS_FIELD_NUMBER, news);
      out.flush();
      // The host closes once it has read them. To close first could reset the connection.
      var _ = socket.getInputStream().read();
    } catch (IOException _) {
      // That host may be down too. If it is not, it hears from the others.
    }
  }

  private static void skipLine(InputStream in) throws IOException {
    for (int next = 0; next >= 0 && next != '\n'; ) {
      next = in.read();
    }
  }

  private static void writeFrame(DataOutputStream out, int kind, byte[] body) throws IOException {
    out.writeInt(body.length);
    out.writeByte(kind);
    // Both mailboxes are 0, as in any frame for the link itself.
    out.writeLong(0);
    out.write(body);
  }
}
