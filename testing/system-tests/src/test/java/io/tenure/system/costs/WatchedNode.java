package io.tenure.system.costs;

import com.sun.management.ThreadMXBean;
import com.sun.tools.attach.VirtualMachine;
import io.tenure.testkit.Node;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.management.remote.JMXConnector;
import javax.management.remote.JMXConnectorFactory;
import javax.management.remote.JMXServiceURL;

/** A node whose system calls and garbage are counted from outside. */
final class WatchedNode implements AutoCloseable {
  private final Node node;
  private final Path trace;
  private BufferedReader traced;
  private JMXConnector connector;
  private ThreadMXBean threads;
  private long systemCalls;

  /** Starts a node that is dead. With {@code -D} it is the node that is this process's child. */
  WatchedNode(Node node) {
    this.node = node;
    this.trace = node.log().resolveSibling(node.id() + ".strace");
    node.restartUnder(List.of("strace", "-D", "-f", "-qq", "-e", "raw=all", "-o", "" + trace));
  }

  void connect() throws Exception {
    node.awaitReady();
    VirtualMachine jvm = VirtualMachine.attach(Long.toString(node.process().pid()));
    try {
      connector = JMXConnectorFactory.connect(new JMXServiceURL(jvm.startLocalManagementAgent()));
    } finally {
      jvm.detach();
    }
    threads =
        ManagementFactory.newPlatformMXBeanProxy(
            connector.getMBeanServerConnection(),
            ManagementFactory.THREAD_MXBEAN_NAME,
            ThreadMXBean.class);
    traced = Files.newBufferedReader(trace, StandardCharsets.ISO_8859_1);
  }

  long allocatedBytes() {
    return threads.getTotalThreadAllocatedBytes();
  }

  /** A call that another thread's call has interrupted takes two lines. */
  long systemCalls() {
    systemCalls += traced.lines().filter(line -> !line.contains(" resumed>")).count();
    return systemCalls;
  }

  @Override
  public void close() throws IOException {
    if (traced != null) {
      traced.close();
      connector.close();
    }
    Files.deleteIfExists(trace);
  }
}
