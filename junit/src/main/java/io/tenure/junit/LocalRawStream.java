package io.tenure.junit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.tenure.api.Connection;
import io.tenure.api.Json;
import io.tenure.host.reply.Replies;
import io.tenure.wire.Call;
import io.tenure.wire.Methods;
import io.tenure.wire.RawBatches;
import io.tenure.wire.RawCalls;
import io.tenure.wire.RawCalls.Closing;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The test's raw sockets on one object, as an edge would keep them. The extension is its lock. */
final class LocalRawStream {
  private static final Closing MISSED = new Closing(RawCalls.RECONNECT, "connect again");

  private final TenureExtension test;
  private final String object;
  private final Map<Long, TestRawSocket> sockets = new LinkedHashMap<>();

  /** It is 0 while there is no stream. */
  private long id;

  private RawCalls.Place reached = RawCalls.Place.START;

  /** It is 0 while it has none from the present owner. */
  private long subscription;

  private long lastOrder;
  private long lastId;

  LocalRawStream(TenureExtension test, String object) {
    this.test = test;
    this.object = object;
  }

  private long newId() {
    return SocketIds.create(LocalCluster.EDGE, (1L << 40 | ++lastId) << Short.SIZE);
  }

  /** The reply is the object's refusal, or has the socket's id as its value. */
  Reply connect(String target, Map<String, String> headers, List<String> subprotocols) {
    synchronized (test) {
      if (id == 0) {
        id = newId();
        reached = RawCalls.Place.START;
        Reply reply = resume();
        if (reply.getStatus() != Status.OK) {
          return reply;
        }
      }
      var socket =
          new TestRawSocket(
              this, newId(), test.caller(), subprotocols.stream().findFirst().orElse(""));
      String[] parts = target.split("\\?", 2);
      Map<String, String> lowerCase = new HashMap<>();
      headers.forEach((name, value) -> lowerCase.put(name.toLowerCase(Locale.ROOT), value));
      var connection =
          new Connection(
              socket.id(),
              parametersIn(parts.length > 1 ? parts[1] : ""),
              /* isRaw= */ true,
              /* isReadOnly= */ false,
              "127.0.0.1",
              parts[0],
              lowerCase,
              subprotocols);
      sockets.put(socket.number, socket);
      ByteString json =
          ByteString.copyFromUtf8(Json.of(Map.of("connection", connection)).toString());
      Reply reply = send(socket, Methods.RAW_CONNECT, RawCalls.connectTo(id, json));
      return reply.getStatus() != Status.OK
          ? reply
          : Replies.ok().setValue(ByteString.copyFromUtf8(socket.id())).build();
    }
  }

  private static Map<String, String> parametersIn(String query) {
    Map<String, String> parameters = new HashMap<>();
    for (String pair : query.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (!pair.isEmpty()) {
        parameters.put(
            URLDecoder.decode(parts[0], UTF_8),
            parts.length > 1 ? URLDecoder.decode(parts[1], UTF_8) : "");
      }
    }
    return parameters;
  }

  TestRawSocket socket(String socketId) {
    synchronized (test) {
      return sockets.get(SocketIds.parseOrZero(socketId));
    }
  }

  Reply send(TestRawSocket socket, String method, ByteString message) {
    synchronized (test) {
      requireOpen(socket);
      EdgeChecks.checkSize(message.size());
      Call.Builder call = callOf(method, socket.number, message);
      socket.caller.ifPresent(caller -> LocalClient.addCaller(call, caller));
      Reply reply =
          test.cluster()
              .call(
                  call,
                  answer -> {
                    if (answer.getStatus() == Status.OK) {
                      receive(answer.getValue());
                    } else if (socket.isOpen()) {
                      socket.closing = Closing.after(answer.getStatus(), answer.getValue());
                    }
                  });
      if (reply.getStatus() == Status.OVERLOADED) {
        ownerChanged();
      }
      return reply;
    }
  }

  void close(TestRawSocket socket, Closing why) {
    synchronized (test) {
      requireOpen(socket);
      socket.closing = why;
      var _ = test.cluster().call(callOf(Methods.RAW_CLOSE, socket.number, why.toBytes()));
    }
  }

  private static void requireOpen(TestRawSocket socket) {
    if (!socket.isOpen()) {
      throw new IllegalStateException("the socket has been closed: " + socket.closing);
    }
  }

  private Call.Builder callOf(String method, long socket, ByteString arguments) {
    if (subscription == 0) {
      subscription =
          test.cluster()
              .subscribe(
                  object,
                  events ->
                      events.getDirectList().stream()
                          .filter(
                              it -> it.getIsRaw() && it.getSockets(0).equals(SocketIds.format(id)))
                          .forEach(it -> receive(it.getPayload())));
      lastOrder = 0;
    }
    return Call.newBuilder()
        .setObject(object)
        .setMethod(method)
        .setArguments(arguments)
        .setSocket(socket)
        .setOrder(subscription, ++lastOrder, /* mayBeOvertaken= */ false, /* isAlone= */ false);
  }

  private Reply resume() {
    return test.cluster()
        .call(
            callOf(Methods.RAW_RESUME, id, RawCalls.resumeAt(reached)),
            reply -> {
              reached = new RawCalls.Place(reply.getEpoch(), 0);
              receive(reply.getStatus() == Status.OK ? reply.getValue() : RawBatches.END);
            });
  }

  /** Nothing is lost here, so the numbers need no check. */
  private void receive(ByteString batches) {
    for (var frames = new RawBatches.Reader(batches); frames.next(); ) {
      if (frames.kind() == RawBatches.Kind.BATCH) {
        reached = new RawCalls.Place(reached.epoch(), frames.number(0));
      } else if (frames.kind() == RawBatches.Kind.END) {
        id = 0;
        sockets.values().stream().filter(TestRawSocket::isOpen).forEach(it -> it.closing = MISSED);
      } else {
        for (int i = 0; i < frames.count(); i++) {
          deliver(frames.kind(), frames.payload(), sockets.get(frames.number(i)));
        }
      }
    }
  }

  private static void deliver(RawBatches.Kind kind, ByteString payload, TestRawSocket socket) {
    if (socket.isOpen()) {
      switch (kind) {
        case TEXT -> socket.received.add(payload.toStringUtf8());
        case BYTES -> socket.received.add(payload.toByteArray());
        case SUBPROTOCOL -> socket.subprotocol = payload.toStringUtf8();
        default -> socket.closing = Closing.in(payload);
      }
    }
  }

  void ownerChanged() {
    subscription = 0;
    if (id != 0) {
      var _ = resume();
    }
  }

  void forgetEverything() {
    id = 0;
    subscription = 0;
    sockets.clear();
  }
}
