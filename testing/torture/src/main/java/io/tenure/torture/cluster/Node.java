package io.tenure.torture.cluster;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Folders;
import io.tenure.testkit.Program;
import io.tenure.testkit.Reply;
import io.tenure.testkit.Signals;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** One node, and whichever process runs it at present. */
public final class Node {
  private static final Duration QUESTION_TIMEOUT = Duration.ofSeconds(2);

  /** Who it is. It listens for nodes on {@code port}, and for HTTP on the next. */
  record Identity(String id, String region, List<Role> roles, int port) {}

  private final Identity identity;
  private final Server server;
  private final Path folder;
  private final Path log;
  private final Shim shim;
  private final Proxy proxy;
  private final List<String> flags = new ArrayList<>();
  private volatile String scheme = "http";
  private volatile List<String> operatorFlags = List.of();
  private volatile Program program;

  Node(Identity identity, Server server, Path folder, Path log, Path shimLibrary, Network network)
      throws IOException {
    this.identity = identity;
    this.server = server;
    this.folder = Folders.emptied(folder);
    this.log = log;
    this.shim = new Shim(shimLibrary, folder.resolve("controls"));
    this.proxy = new Proxy(identity.id(), identity.port(), network);
    disk().wipe();
    flags.add("--id=" + id());
    flags.add("--region=" + region());
    flags.add(
        identity.roles().stream()
            .map(Role::toString)
            .collect(Collectors.joining(",", "--roles=", "")));
    flags.add("--data=" + disk().folder());
    flags.add("--listen=127.0.0.1:" + identity.port());
    flags.add("--advertise=" + advertised());
    flags.add("--http=" + url().getAuthority());
  }

  public String id() {
    return identity.id();
  }

  public String region() {
    return identity.region();
  }

  List<Role> roles() {
    return identity.roles();
  }

  public boolean is(Role role) {
    return identity.roles().contains(role);
  }

  public boolean keepsReplicas() {
    return is(Role.STORE) || is(Role.COORDINATOR);
  }

  public URI url() {
    return URI.create(scheme + "://127.0.0.1:" + (identity.port() + 1));
  }

  public Disk disk() {
    return new Disk(folder.resolve("data"));
  }

  public Shim shim() {
    return shim;
  }

  public boolean isAlive() {
    return program != null && program.isAlive();
  }

  /** Does nothing if it is running. */
  public void start() {
    if (isAlive()) {
      return;
    }
    // A JVM that is killed leaves the native libraries that it unpacked.
    Path scratch = Folders.emptied(folder.resolve("scratch"));
    var command = new ArrayList<>(shim.launcher(disk().folder()));
    // Up to 18 of these share a machine, and each would size itself as if it had all of it.
    command.addAll(
        server.command(
            "-Xmx1g",
            "-XX:ActiveProcessorCount=2",
            "-Dtenure.heapReserveMib=0",
            "-Djava.io.tmpdir=" + scratch));
    command.add("node");
    command.addAll(flags);
    program = Program.start(log, command);
  }

  public void terminate() {
    signal("TERM");
  }

  public void freeze() {
    signal("STOP");
  }

  public void thaw() {
    signal("CONT");
  }

  /** Runs {@code vouch} for it, as an operator would, and returns whether that succeeded. */
  public boolean vouch(List<String> givenUp) {
    return succeeds(
        List.of("vouch", "--node", url().toString(), "--give-up=" + String.join(",", givenUp)));
  }

  /** Runs an operator's command by way of this node, and returns whether that succeeded. */
  public boolean operate(String... arguments) {
    return succeeds(Stream.concat(Stream.of(arguments), Stream.of("--url=" + url())).toList());
  }

  private boolean succeeds(List<String> arguments) {
    var command = new ArrayList<>(server.command());
    command.addAll(arguments);
    command.addAll(operatorFlags);
    try (Program program = Program.start(log, command)) {
      return program.awaitExit() == 0;
    }
  }

  /** Why it is not ready, or nothing if it is. */
  public Optional<String> whyNotReady() {
    Optional<Reply> reply = ask("/readyz");
    return reply.isEmpty()
        ? Optional.of(isAlive() ? "no answer" : "not running")
        : reply
            .filter(answer -> !answer.isOk())
            .map(answer -> answer.body().strip().replace('\n', ' '));
  }

  public Optional<Reply> ask(String path) {
    try {
      return Optional.of(new Client(url()).send(Call.of("GET", path), QUESTION_TIMEOUT));
    } catch (UncheckedIOException silent) {
      return Optional.empty();
    }
  }

  String advertised() {
    return "127.0.0.1:" + proxy.port();
  }

  void addFlags(List<String> more) {
    flags.addAll(more);
  }

  /** An operator's commands need these flags from now on. */
  void useHttps(List<String> credentialFlags) {
    scheme = "https";
    operatorFlags = credentialFlags;
  }

  Proxy proxy() {
    return proxy;
  }

  ProcessHandle process() {
    return program.handle();
  }

  /** Collects a process that has been killed, so that it no longer counts as alive. */
  void reap() {
    if (program != null) {
      program.close();
      program.awaitExit();
    }
  }

  private void signal(String name) {
    if (isAlive()) {
      Signals.send(name, process());
    }
  }

  @Override
  public String toString() {
    return id();
  }
}
