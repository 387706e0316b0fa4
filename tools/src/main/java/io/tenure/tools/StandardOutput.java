package io.tenure.tools;

import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;

/** Tells why writing to {@code System.out} has failed, which that stream keeps to itself. */
final class StandardOutput {
  private StandardOutput() {}

  /**
   * Whether a file has lost some output, as on a full disk. A pipe fails only when its reader wants
   * no more, and is known by having no position.
   */
  static boolean isIncomplete() {
    if (!System.out.checkError()) {
      return false;
    }
    try {
      var _ = new FileOutputStream(FileDescriptor.out).getChannel().position();
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
