package io.tenure.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tenure.security.certificates.CertifiedKey;
import io.tenure.security.certificates.TrustedAuthorities;
import io.tenure.wire.Address;
import io.tenure.wire.Hello;
import io.tenure.wire.NodeInfo;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Speaks on a node's port by hand, with the JDK's TLS and none of the checks that a node makes. */
final class RawPeer implements AutoCloseable {
  private final Address mailbox;
  private Socket socket;
  private String preface;

  RawPeer(NodeInfo target, String preface) throws IOException {
    InetSocketAddress address = Sockets.parse(target.getAddress());
    this.mailbox = Address.host(target.getId());
    this.preface = preface;
    socket = new Socket(address.getHostString(), address.getPort());
    socket.setSoTimeout(30_000);
    socket.getOutputStream().write((preface + "\n").getBytes(US_ASCII));
    while (socket.getInputStream().read() > '\n') {
      // The node's own preface is of no interest.
    }
  }

  /** With a null folder it shows no certificate. */
  RawPeer startTls(Path ownFolder, Path authority) throws IOException, GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        ownFolder == null ? null : keysIn(ownFolder),
        TrustedAuthorities.readFrom(authority).trust().getTrustManagers(),
        null);
    socket = context.getSocketFactory().createSocket(socket, "node", socket.getPort(), true);
    return this;
  }

  RawPeer claimingToHaveSent(String otherPreface) {
    preface = otherPreface;
    return this;
  }

  /** Carries on when the node hangs up, as an attacker would. */
  RawPeer greetAs(NodeInfo node) {
    return send(Hello.newBuilder().setStartedMillis(1).setNode(node).setPreface(preface).build());
  }

  /** Calls, replies and events go in one envelope. */
  RawPeer send(Message... messages) {
    ByteBuf out = Unpooled.buffer();
    Frame.pack(mailbox.mailbox(), 0, List.of(messages), frame -> frame.writeTo(out));
    try {
      socket.getOutputStream().write(ByteBufUtil.getBytes(out));
    } catch (IOException _) {
      // The tests look at what the node received.
    }
    return this;
  }

  void awaitHangUp() throws SocketTimeoutException {
    try {
      socket.getInputStream().readAllBytes();
    } catch (SocketTimeoutException stillOpen) {
      throw stillOpen;
    } catch (IOException _) {
      // A reset or a TLS alert is a hang-up too.
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static KeyManager[] keysIn(Path folder) throws IOException, GeneralSecurityException {
    CertifiedKey own = CertifiedKey.readFrom(folder);
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("own", own.key(), new char[0], own.chain().toArray(Certificate[]::new));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    return keys.getKeyManagers();
  }
}
