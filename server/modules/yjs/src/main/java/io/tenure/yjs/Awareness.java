package io.tenure.yjs;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Translates between one client's awareness messages and the room's presence.
 *
 * <p>A y-websocket client sends back every state that it receives. A server that relayed those
 * would send each change to everybody once for every client. Here a socket speaks for one client
 * only, whose state becomes the socket's presence, and all else that it sends is dropped. In the
 * other direction, a whole view of the room is reduced to the states that have changed.
 *
 * <p>A client ignores a state whose clock it has seen, even after it has dropped that state. So
 * after a reconnection, two clients would not see each other until each renews its state, which
 * takes up to 15 s. Both are therefore made to renew at once: see {@link #takeRenewal}.
 */
public final class Awareness {
  /** A client's id, the number of its latest change, and its state: JSON, or "null" if it left. */
  private record Entry(long client, long clock, String state) {}

  private record Peer(ByteString presence, Entry entry) {}

  private static final int MAX_PRESENCE_BYTES = 1 << 10;
  private static final int MOST_REMEMBERED = 1_000;

  /**
   * A message names no more clients than its sender knows of. The rest of a longer one is not read.
   */
  private static final int MOST_ENTRIES_READ = MOST_REMEMBERED + 1;

  private static final String GONE = "null";
  private static final ByteString GONE_BYTES = ByteString.copyFromUtf8(GONE);
  private static final Pattern PRESENCE = Pattern.compile("(?s)\\[(\\d{1,16}),(\\d{1,16}),(.*)]");

  /** What this client has been told, by socket id. */
  private final Map<String, Peer> shown = new HashMap<>();

  /**
   * The clients that it was lately told of, whose states it may therefore send back. Each has the
   * id of its latest socket.
   */
  private final SequencedMap<Long, String> others = new LinkedHashMap<>();

  private Map<String, ByteString> view = Map.of();
  private Long ownClient;

  /** The client's latest state that could be passed on, or null. */
  private Entry latestOwn;

  /** This client, or one that it knows, may have connected again. */
  private boolean needsRenewal = true;

  /** Takes a client's message, and returns its new presence if that has changed. */
  public Optional<ByteString> received(ByteString message) {
    var in = new Decoder(message);
    Optional<Entry> own = Optional.empty();
    for (long count = Math.min(in.number(), MOST_ENTRIES_READ); count > 0; count--) {
      long client = in.number();
      long clock = in.number();
      ByteString state = in.bytes();
      if (ownClient == null && !state.equals(GONE_BYTES) && !others.containsKey(client)) {
        ownClient = client;
      }
      if (ownClient != null && ownClient == client) {
        own =
            state.size() > MAX_PRESENCE_BYTES
                ? Optional.empty()
                : Optional.of(new Entry(client, clock, Decoder.requireUtf8(state)));
      }
    }
    Optional<ByteString> presence =
        own.map(Awareness::presenceOf).filter(json -> json.size() <= MAX_PRESENCE_BYTES);
    latestOwn = presence.isPresent() ? own.orElseThrow() : latestOwn;
    return presence;
  }

  /**
   * Returns a message that has the client renew its state, if that is due. It is the client's own
   * state under the next clock, which the client adopts and announces. If its state has changed
   * meanwhile, it has reached that clock already, and ignores the message.
   */
  public Optional<ByteString> takeRenewal() {
    // No client is ever shown a state with the clock 0.
    boolean isDue =
        needsRenewal && latestOwn != null && latestOwn.clock > 0 && !latestOwn.state.equals(GONE);
    needsRenewal = false;
    return isDue
        ? encode(List.of(new Entry(latestOwn.client, latestOwn.clock + 1, latestOwn.state)))
        : Optional.empty();
  }

  private static ByteString presenceOf(Entry entry) {
    String state = Decoder.requireJson(entry.state);
    return ByteString.copyFromUtf8("[" + entry.client + "," + entry.clock + "," + state + "]");
  }

  /** Takes a whole view by socket id, and returns a message with what is new in it, if anything. */
  public Optional<ByteString> show(Map<String, ByteString> peers) {
    view = peers;
    var changes = new ArrayList<Entry>();
    peers.forEach(
        (socket, presence) -> {
          Peer before = shown.get(socket);
          if (before == null || !before.presence.equals(presence)) {
            parse(presence).ifPresent(entry -> changes.add(remember(socket, presence, entry)));
          }
        });
    return encode(changes);
  }

  /** Whether the latest view lacks a socket that this client was told of. */
  public boolean missesSomebody() {
    return !view.keySet().containsAll(shown.keySet());
  }

  /** Returns a message that says that those whom the latest view lacks have left, if any have. */
  public Optional<ByteString> dropMissing() {
    // A client may have left several sockets, and its departure counts only under its latest clock.
    Map<Long, Long> lastClocks = new TreeMap<>();
    for (String socket : List.copyOf(shown.keySet())) {
      if (!view.containsKey(socket)) {
        Entry last = shown.remove(socket).entry;
        lastClocks.merge(last.client, last.clock, Math::max);
      }
    }
    // It may have come back on another socket. One with an older clock is merely slow to close.
    for (Peer peer : shown.values()) {
      lastClocks.computeIfPresent(
          peer.entry.client, (_, clock) -> peer.entry.clock >= clock ? null : clock);
    }
    var changes = new ArrayList<Entry>();
    lastClocks.forEach((client, clock) -> changes.add(new Entry(client, clock, GONE)));
    return encode(changes);
  }

  private Entry remember(String socket, ByteString presence, Entry entry) {
    boolean isNewSocket = shown.put(socket, new Peer(presence, entry)) == null;
    String earlierSocket = others.putLast(entry.client, socket);
    needsRenewal |= isNewSocket && earlierSocket != null && !earlierSocket.equals(socket);
    if (others.size() > MOST_REMEMBERED) {
      others.pollFirstEntry();
    }
    return entry;
  }

  /** An ordinary socket on the same object may have any JSON as its presence. */
  private Optional<Entry> parse(ByteString presence) {
    Matcher parts = PRESENCE.matcher(presence.toStringUtf8());
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      String state = Decoder.requireJson(parts.group(3));
      return Optional.of(
              new Entry(Long.parseLong(parts.group(1)), Long.parseLong(parts.group(2)), state))
          .filter(entry -> Math.max(entry.client, entry.clock) <= Decoder.MAX_NUMBER)
          .filter(entry -> ownClient == null || ownClient != entry.client);
    } catch (MalformedException _) {
      return Optional.empty();
    }
  }

  private static Optional<ByteString> encode(List<Entry> entries) {
    Encoder out = new Encoder().number(entries.size());
    entries.forEach(entry -> out.number(entry.client).number(entry.clock).string(entry.state));
    return entries.isEmpty() ? Optional.empty() : Optional.of(out.finish());
  }
}
