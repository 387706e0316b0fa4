package io.tenure.bench.roofline;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;

/** One region: it leads its own counters, and follows the others'. Only its loop may use it. */
final class Replica implements AutoCloseable {
  private static final class Counter {
    long value;
  }

  private record Write(String name, long value, String key, LongConsumer answer) {}

  private record Unanswered(long entry, List<Write> writes) {}

  final EventLoop loop;
  private final int region;
  private final SyncedLog log;
  private final Gathering<Write> batch;
  private final Gathering<Entry> unsaved;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Map<String, Counter> counters = new HashMap<>();
  private final Queue<Unanswered> unanswered = new ArrayDeque<>();
  private final ByteBuf encoding = Unpooled.buffer();
  private long lastProposed;
  private long lastSaved;
  private long lastAcknowledged;

  Replica(int region, EventLoop loop, Path logFile, long beatNanos, long nearestRoundTripNanos)
      throws IOException {
    this.region = region;
    this.loop = loop;
    this.log = new SyncedLog(logFile, entries -> loop.execute(() -> saved(entries)));
    this.batch = new Gathering<>(loop, beatNanos, this::propose);
    // The leader's own disk has a round trip to spare.
    this.unsaved = new Gathering<>(loop, nearestRoundTripNanos / 2, log::append);
  }

  void meet(int otherRegion, Peer peer) {
    peers.put(otherRegion, peer);
  }

  void add(String name, long by, String key, LongConsumer answer) {
    Counter counter = counters.computeIfAbsent(name, _ -> new Counter());
    counter.value += by;
    batch.add(new Write(name, counter.value, key, answer));
  }

  /** Takes what one read from a peer has brought: its entries, or its acknowledgements of ours. */
  void receive(List<Entry> entries) {
    List<Entry> toSave = entries.stream().filter(entry -> !entry.isAcknowledgement()).toList();
    if (!toSave.isEmpty()) {
      log.append(toSave);
    }
    for (Entry entry : entries) {
      if (entry.isAcknowledgement()) {
        lastAcknowledged = Math.max(lastAcknowledged, entry.number());
      }
    }
    answerWhatIsDurable();
  }

  @Override
  public void close() {
    log.close();
  }

  private void propose(List<Write> writes) {
    encoding.clear();
    for (Write write : writes) {
      encoding.writeShort(write.name().length()).writeCharSequence(write.name(), ISO_8859_1);
      encoding.writeShort(write.key().length()).writeCharSequence(write.key(), ISO_8859_1);
      encoding.writeLong(write.value());
    }
    var entry = new Entry(region, ++lastProposed, ByteBufUtil.getBytes(encoding));
    unanswered.add(new Unanswered(entry.number(), writes));
    peers.values().forEach(peer -> peer.replicate(entry));
    unsaved.add(entry);
  }

  private void saved(List<Entry> entries) {
    Map<Integer, Entry> newest = new HashMap<>();
    entries.forEach(entry -> newest.put(entry.region(), entry));
    for (Entry entry : newest.values()) {
      if (entry.region() == region) {
        lastSaved = entry.number();
      } else {
        peers.get(entry.region()).send(List.of(entry.acknowledgement()));
      }
    }
    answerWhatIsDurable();
    entries.stream().filter(entry -> entry.region() != region).forEach(this::apply);
  }

  private void apply(Entry entry) {
    for (ByteBuf writes = Unpooled.wrappedBuffer(entry.writes()); writes.isReadable(); ) {
      String name = writes.readString(writes.readUnsignedShort(), ISO_8859_1);
      writes.skipBytes(writes.readUnsignedShort());
      counters.computeIfAbsent(name, _ -> new Counter()).value = writes.readLong();
    }
  }

  private void answerWhatIsDurable() {
    long durable = Math.min(lastSaved, lastAcknowledged);
    while (!unanswered.isEmpty() && unanswered.element().entry() <= durable) {
      unanswered.remove().writes().forEach(write -> write.answer().accept(write.value()));
    }
  }
}
