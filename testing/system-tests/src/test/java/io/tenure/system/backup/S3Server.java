package io.tenure.system.backup;

import io.tenure.system.Clusters;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import io.tenure.testkit.Signals;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** S3Proxy in a process of its own. It checks signatures, and keeps one bucket as plain files. */
final class S3Server implements AutoCloseable {
  static final String BUCKET = "s3://backups";
  static final String SECRET = "a-secret-for-tests";

  private final Ports ports = Ports.reserve();
  private final Path folder = Clusters.emptyFolder("backup-s3-" + ports.first());
  private final Program server;

  S3Server() throws IOException {
    Files.createDirectories(files());
    Path settings = folder.resolve("s3proxy.conf");
    Files.write(
        settings,
        List.of(
            "s3proxy.endpoint=" + url(),
            "s3proxy.authorization=aws-v4",
            "s3proxy.identity=tenure",
            "s3proxy.credential=" + SECRET,
            "jclouds.provider=filesystem",
            "jclouds.filesystem.basedir=" + files().getParent()));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    String jar =
        Program.repository().resolve("testing/system-tests/target/tools/s3proxy.jar").toString();
    server =
        Program.start(
            folder.resolve("output.log"),
            List.of(java, "-Xmx256m", "-jar", jar, "--properties", settings.toString()));
    Patience.await("the S3 server; see " + folder)
        .failFast(() -> !server.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), ports.first()).close());
  }

  /** What a command needs in order to use this server, with the right secret or another. */
  List<String> environment(String secret) {
    return List.of(
        "AWS_ENDPOINT_URL=" + url(), "AWS_ACCESS_KEY_ID=tenure", "AWS_SECRET_ACCESS_KEY=" + secret);
  }

  /** The bucket's contents. */
  Path files() {
    return folder.resolve("buckets/backups");
  }

  /** It takes connections, and answers nothing. */
  void freeze() {
    Signals.send("STOP", server.handle());
  }

  void thaw() {
    Signals.send("CONT", server.handle());
  }

  String url() {
    return "http://127.0.0.1:" + ports.first();
  }

  @Override
  public void close() {
    server.close();
    ports.close();
  }
}
