package io.tenure.runtime.script;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.runtime.ApplicationException;
import io.tenure.runtime.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Starts Node processes that run one bundle's code.
 *
 * @param keptMib how much memory the kept instances of one process may hold together, or 0 if its
 *     processes keep none
 */
record NodeProgram(String node, ByteString code, int keptMib) {
  private static final int HEAP_MIB = 512;

  /** The process itself ends a turn that takes more than this. See the worker's guard.ts. */
  private static final int TURN_MIB = 1024;

  private static final int LEAST_VERSION = 20;
  private static final Pattern VERSION = Pattern.compile("v(\\d{1,4})\\.\\S+");
  private static final Duration START_LIMIT = Duration.ofSeconds(20);

  /**
   * The pipes move to descriptors 3 and 4, so that nothing which a library prints can get into
   * them. A process that runs out of memory leaves no core file, and the kernel is asked to kill a
   * worker sooner than its host.
   */
  private static final String SHELL =
      """
      ulimit -c 0
      { echo 1000 >/proc/self/oom_score_adj; } 2>/dev/null
      exec "$@" 3<&0 4>&1 </dev/null >&2
      """;

  /** The code comes through the pipe, so there is no file for a killed host to leave behind. */
  private static final String LOADER =
      """
      {
        const read = (length) => {
          const bytes = Buffer.alloc(length);
          for (let at = 0; at < length; ) {
            at += require("fs").readSync(3, bytes, at, length - at) || process.exit();
          }
          return bytes;
        };
        const file = "/app/objects.js";
        new (require("module"))(file)._compile(read(read(8).readUInt32BE(4)).toString(), file);
      }
      """
          .replaceAll("\\s+", " ");

  NodeProgram(String node, ByteString code) {
    this(node, code, 0);
  }

  /** Such a process may hold a quarter of the machine's memory, from 1 to 4 GiB. */
  NodeProgram forKeptInstances() {
    return new NodeProgram(
        node, code, Math.clamp((KeptMemory.MACHINE_BYTES >> 20) / 4, 1024, 4096));
  }

  /** Throws an {@link ApplicationException} if this machine has no Node that will do. */
  static NodeProgram find(ByteString code) {
    return find(Objects.requireNonNullElse(System.getenv("TENURE_NODE"), "node"), code);
  }

  static NodeProgram find(String node, ByteString code) {
    String problem;
    try {
      Process process = new ProcessBuilder(node, "--version").redirectErrorStream(true).start();
      process.getOutputStream().close();
      String answer = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      Matcher version = VERSION.matcher(answer);
      if (version.matches() && Integer.parseInt(version.group(1)) >= LEAST_VERSION) {
        return new NodeProgram(node, code);
      }
      problem = "'%s --version' says '%s'".formatted(node, Limits.shorten(answer));
    } catch (IOException _) {
      problem = "'%s' cannot be run there".formatted(node);
    }
    throw new ApplicationException(
        ("objects in TypeScript need Node %d or later on every host, but %s."
                + " Install it, or set TENURE_NODE to its path")
            .formatted(LEAST_VERSION, problem));
  }

  /**
   * Returns once the process has loaded the code.
   *
   * @param role "turns" or "effects"
   * @throws ApplicationException if it cannot
   */
  Worker start(String role) {
    Worker worker = spawn(role);
    var loaded = new CompletableFuture<Void>();
    var _ =
        loaded
            .orTimeout(START_LIMIT.toMillis(), TimeUnit.MILLISECONDS)
            .exceptionally(
                _ -> {
                  worker.stop();
                  return null;
                });
    String problem;
    try {
      worker.send(new Frame.Builder(code.toStringUtf8()));
      Frame answer = worker.receive().nested();
      if (answer.text().equals("ready") && loaded.complete(null)) {
        return worker;
      }
      problem = answer.hasMore() ? answer.text() : "it took too long";
    } catch (IOException _) {
      problem =
          loaded.isDone()
              ? "its modules were still loading after %d s".formatted(START_LIMIT.toSeconds())
              : "Node ended while it loaded the modules; the host's log may say why";
    }
    loaded.complete(null);
    worker.close();
    throw new ApplicationException("cannot load the TypeScript code: " + problem);
  }

  private Worker spawn(String role) {
    try {
      var builder =
          new ProcessBuilder(
              "/bin/sh",
              "-c",
              SHELL,
              "sh",
              node,
              "--title=tenure-" + role,
              "--max-old-space-size=" + (keptMib == 0 ? HEAP_MIB : keptMib + TURN_MIB),
              "--v8-pool-size=1",
              "--enable-source-maps",
              "--eval",
              LOADER,
              role,
              Long.toString(ProcessHandle.current().pid()));
      builder.environment().put("TENURE_KEPT_MIB", Integer.toString(keptMib));
      return new Worker(builder.redirectError(ProcessBuilder.Redirect.INHERIT).start());
    } catch (IOException e) {
      throw new ApplicationException("cannot start Node: " + e.getMessage(), e);
    }
  }
}
