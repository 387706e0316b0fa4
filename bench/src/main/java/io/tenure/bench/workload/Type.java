package io.tenure.bench.workload;

/** The Quillroom types that a workload uses, each with its one write and its one read. */
public enum Type {
  COUNTER("counter", "add", "get"),
  CHAT("chat", "post", "history"),
  BOARD("board", "put", "snapshot");

  private final String path;
  private final String write;
  private final String read;

  Type(String path, String write, String read) {
    this.path = path;
    this.write = write;
    this.read = read;
  }

  public String path() {
    return path;
  }

  public String method(boolean writes) {
    return writes ? write : read;
  }

  public boolean hasEvents() {
    return this != COUNTER;
  }
}
