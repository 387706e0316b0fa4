package io.tenure.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;

/** Netty and our handlers log what they catch, so a bug may show nowhere else. */
public final class Logged {
  private Logged() {}

  /** The warnings and errors that this thread logged, with what else it wrote; or nothing. */
  public static String complaintsDuring(Runnable work) {
    Thread fuzzer = Thread.currentThread();
    var written =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int offset, int length) {
            if (Thread.currentThread().equals(fuzzer)) {
              super.write(bytes, offset, length);
            }
          }
        };
    PrintStream original = System.err;
    System.setErr(new PrintStream(written, true, UTF_8));
    try {
      work.run();
    } finally {
      System.setErr(original);
    }
    String log = written.toString(UTF_8);
    return log.contains("] WARN ") || log.contains("] ERROR ") ? log : "";
  }
}
