package io.tenure.testkit;

import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One entry of {@code cluster.json}, and whichever process runs it at present. */
public final class Node {
  private final JsonNode entry;
  private volatile ProcessHandle process;

  Node(JsonNode entry) {
    this.entry = entry;
    this.process = ProcessHandle.of(entry.get("pid").asLong()).orElseThrow();
  }

  public String id() {
    return entry.get("id").asString();
  }

  public String region() {
    return entry.get("region").asString();
  }

  public List<String> roles() {
    return strings("roles");
  }

  public List<String> command() {
    return strings("command");
  }

  private List<String> strings(String member) {
    return entry.get(member).valueStream().map(JsonNode::asString).toList();
  }

  public Path data() {
    return Path.of(entry.get("data").asString());
  }

  public Path log() {
    return Path.of(entry.get("log").asString());
  }

  public Client client() {
    return new Client(URI.create(entry.get("url").asString()));
  }

  public ProcessHandle process() {
    return process;
  }

  public boolean isAlive() {
    return Signals.isRunning(process);
  }

  /** kill -9. */
  public void kill() {
    Signals.kill(List.of(process));
  }

  /** SIGTERM. Returns at once, while the node hands its work over. */
  public void terminate() {
    Signals.send("TERM", process);
  }

  public void awaitEnd() {
    Patience.await("the end of " + id()).until(() -> !isAlive());
  }

  public void freeze() {
    Signals.send("STOP", process);
  }

  public void thaw() {
    Signals.send("CONT", process);
  }

  /** Empties the data folder of a node that is dead. */
  public void wipe() {
    requireDead();
    Folders.emptied(data());
  }

  /** Starts a node that is dead, and returns without waiting for it to be ready. */
  public void restart(String... extraJvmOptions) {
    requireDead();
    var command = new ArrayList<>(command());
    command.addAll(1, List.of(extraJvmOptions));
    process = Program.start(log(), command).handle();
  }

  /** As {@link #restart}, but through a program that becomes the command that follows it. */
  public void restartUnder(List<String> launcher) {
    requireDead();
    var command = new ArrayList<>(launcher);
    command.addAll(command());
    process = Program.start(log(), command).handle();
  }

  /** As {@link #restart}, but with further flags for the node. */
  public Program restartWith(String... flags) {
    requireDead();
    var command = new ArrayList<>(command());
    command.addAll(List.of(flags));
    Program program = Program.start(log(), command);
    process = program.handle();
    return program;
  }

  /** As {@link #restart}, but with another build of the server. */
  public void restartFrom(String classPath) {
    requireDead();
    var command = new ArrayList<>(command());
    int jar = command.indexOf("-jar");
    command.subList(jar, jar + 2).clear();
    command.addAll(jar, List.of("-cp", classPath, "io.tenure.node.Main"));
    process = Program.start(log(), command).handle();
  }

  private void requireDead() {
    if (isAlive()) {
      throw new IllegalStateException(id() + " is still running");
    }
  }

  public boolean isReady() {
    try {
      return client().get("/readyz").isOk();
    } catch (UncheckedIOException silent) {
      return false;
    }
  }

  public void awaitReady() {
    Patience.await(id() + " ready; see " + log())
        .failFast(id() + " died; see " + log(), () -> !isAlive())
        .ignoreException(UncheckedIOException.class)
        .until(() -> client().get("/readyz"), Reply::isOk);
  }

  public double metric(String name) {
    return client().metric(name);
  }

  @Override
  public String toString() {
    return id();
  }
}
