package io.tenure.system;

import io.tenure.testkit.Client;
import io.tenure.testkit.Credentials;
import io.tenure.testkit.Folders;
import io.tenure.testkit.Node;
import io.tenure.testkit.Ports;
import io.tenure.testkit.Program;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A node that its cluster did not start: like one that it did, with its own folder and ports. */
public final class Newcomer implements AutoCloseable {
  private final Ports ports = Ports.reserve();
  private final Path folder;
  private final URI modelUrl;
  private final List<String> command;

  public Newcomer(String name, Node model) {
    folder = Clusters.emptyFolder(name);
    modelUrl = model.client().url();
    command = new ArrayList<>(model.command());
    with("--data", folder.resolve("data").toString());
    with("--listen", address(0));
    with("--http", address(1));
  }

  public Newcomer with(String flag, String value) {
    if (command.contains(flag)) {
      without(flag);
    }
    Collections.addAll(command, flag, value);
    return this;
  }

  public Newcomer withSwitch(String flag) {
    command.add(flag);
    return this;
  }

  public Newcomer without(String flag) {
    int at = command.indexOf(flag);
    command.subList(at, at + 2).clear();
    return this;
  }

  /** Each time with an empty folder. */
  public Program start() {
    return Program.start(Folders.emptied(folder).resolve("output.log"), command);
  }

  /** It has the node's data and its log. */
  public Path folder() {
    return folder;
  }

  public Client client() {
    URI url = URI.create(modelUrl.getScheme() + "://" + address(1));
    Credentials.at(modelUrl).ifPresent(known -> known.useAt(url));
    return new Client(url);
  }

  private String address(int offset) {
    return "127.0.0.1:" + (ports.first() + offset);
  }

  @Override
  public void close() {
    ports.close();
  }
}
