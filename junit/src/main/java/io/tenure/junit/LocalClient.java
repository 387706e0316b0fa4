package io.tenure.junit;

import com.google.protobuf.ByteString;
import io.tenure.api.Caller;
import io.tenure.api.Connection;
import io.tenure.api.spi.JsonMapping;
import io.tenure.host.reply.Replies;
import io.tenure.host.turn.Turn;
import io.tenure.payload.WebAnswer;
import io.tenure.payload.WebCall;
import io.tenure.payload.WebCalls;
import io.tenure.runtime.Arguments;
import io.tenure.runtime.ObjectType;
import io.tenure.wire.Call;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Methods;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import io.tenure.wire.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * The test's calls and sockets to one object, as an edge would pass them on. The extension is its
 * lock.
 */
final class LocalClient {
  private final TenureExtension test;
  private final ObjectType type;
  private final String object;
  private final List<String> sockets = new ArrayList<>();
  private final List<DirectMessage> received = new ArrayList<>();
  private final Map<Long, Optional<Caller>> callers = new HashMap<>();
  private long socketCount;

  final LocalRawStream raw;

  /** 0 until a socket needs one from the present owner. */
  private long subscription;

  /** 0 unless the test is making calls on a socket. */
  private long callingSocket;

  /** Empty unless the test is making calls as another object. */
  private String callingObject = "";

  /** What a frozen owner has in memory. It is null except while that is about to run its turn. */
  private Turn waking;

  LocalClient(TenureExtension test, ObjectType type, String object) {
    EdgeChecks.checkName(object.substring(object.indexOf('/') + 1));
    this.test = test;
    this.type = type;
    this.object = object;
    this.raw = new LocalRawStream(test, object);
  }

  Reply call(String method, Map<String, ?> arguments) {
    synchronized (test) {
      if (!type.methods().contains(method)) {
        throw new IllegalArgumentException(
            "there is no method '%s'; there are %s"
                .formatted(method, new TreeSet<>(type.methods())));
      }
      if (type.exposure().internalMethods().contains(method) && callingObject.isEmpty()) {
        throw new IllegalArgumentException(
            "'%s' is @Internal, so a client cannot call it; see TestObject.callFrom"
                .formatted(method));
      }
      ByteString json = jsonOf(arguments);
      EdgeChecks.checkSize(callingObject.isEmpty() ? sentSizeOf(arguments, json) : json.size());
      return run(method, json);
    }
  }

  /** A client may send one argument of bytes as the body, which spares it base64. */
  private static int sentSizeOf(Map<String, ?> arguments, ByteString json) {
    return arguments.values().stream()
        .mapToInt(value -> value instanceof byte[] bytes ? bytes.length : 0)
        .filter(length -> length > json.size() / 2)
        .findAny()
        .orElse(json.size());
  }

  /** Sends a request to the object's handler. It sees a HEAD as a GET. */
  Reply request(WebCall.Builder request) {
    boolean isHead = request.getMethod().equals("HEAD");
    WebCall call = (isHead ? request.setMethod("GET") : request).build();
    EdgeChecks.check(call);
    Reply reply =
        run(call.getMethod().equals("GET") ? WebCalls.READ : WebCalls.WRITE, call.toByteString());
    if (reply.getStatus() != Status.OK) {
      return reply;
    }
    WebAnswer answer = WebCalls.answerIn(reply.getValue()).orElseThrow();
    WebAnswer.Builder whole = answer.toBuilder().clearStream();
    if (isHead) {
      whole.clearBody();
    } else if (WebCalls.isStreamed(answer)) {
      synchronized (test) {
        whole.setBody(new LocalStreams(test, this, object).bodyOf(answer, call));
      }
    }
    return reply.toBuilder().setValue(whole.build().toByteString()).build();
  }

  /** Returns an id to which the object can send, as to a socket. */
  long takeSeat() {
    subscribe();
    return SocketIds.create(LocalCluster.EDGE, ++socketCount << Short.SIZE);
  }

  /** A socket keeps the caller who opened it. */
  private Optional<Caller> caller() {
    return callingSocket == 0 ? test.caller() : callers.get(callingSocket);
  }

  Reply run(String method, ByteString json) {
    synchronized (test) {
      if (waking != null) {
        ObjectType.Instance frozen = type.newInstance(object);
        frozen.run(
            method,
            new Arguments(json, /* fromQuery= */ false, this::caller, callingSocket, callingObject),
            waking);
        frozen.discard();
        waking = null;
      }
      Reply reply = send(method, json, callingSocket);
      test.dropClosedSockets();
      return reply;
    }
  }

  private Reply send(String method, ByteString json, long socket) {
    Call.Builder call =
        Call.newBuilder().setObject(object).setMethod(method).setArguments(json).setSocket(socket);
    if (!callingObject.isEmpty()) {
      call.getOriginBuilder().setObject(callingObject).setIsIndependent(true);
      return test.cluster().call(call);
    }
    caller()
        .filter(_ -> !WebCalls.isMethod(method) || WebCalls.requestIn(json).getIsAuthorized())
        .ifPresent(it -> addCaller(call, it));
    return test.cluster().call(call);
  }

  static void addCaller(Call.Builder call, Caller caller) {
    call.getCallerBuilder()
        .setSubject(caller.subject())
        .setClaims(ByteString.copyFromUtf8(caller.claims().toString()));
  }

  /** Bytes keep half an emoji, which a string would lose on its way to UTF-8. */
  static ByteString jsonOf(Object value) {
    return ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(value));
  }

  List<ByteString> events() {
    synchronized (test) {
      return List.copyOf(test.cluster().stored(object).events);
    }
  }

  /** Returns the socket's id as the reply's value, if it is admitted. */
  Reply connect(Map<String, String> parameters) {
    synchronized (test) {
      long socket = takeSeat();
      String id = SocketIds.format(socket);
      if (type.hasHook(ObjectType.CONNECT_HOOK)) {
        Reply reply =
            send(
                Methods.CONNECT,
                jsonOf(Map.of("connection", new Connection(id, parameters))),
                socket);
        if (reply.getStatus() != Status.OK) {
          return reply;
        }
      }
      sockets.add(id);
      callers.put(socket, test.caller());
      report(PresenceReport.newBuilder().addJoined(id));
      test.dropClosedSockets();
      return Replies.ok().setValue(ByteString.copyFromUtf8(id)).build();
    }
  }

  boolean isOpen(String socket) {
    synchronized (test) {
      return sockets.contains(socket);
    }
  }

  <R> R callOn(String socket, Supplier<R> call) {
    synchronized (test) {
      requireOpen(socket);
      callingSocket = HexFormat.fromHexDigitsToLong(socket);
      try {
        return call.get();
      } finally {
        callingSocket = 0;
      }
    }
  }

  <R> R callFrom(String other, Supplier<R> call) {
    synchronized (test) {
      callingObject = other;
      try {
        return call.get();
      } finally {
        callingObject = "";
      }
    }
  }

  List<ByteString> messagesTo(String socket) {
    synchronized (test) {
      return received.stream()
          .filter(it -> it.getSocketsList().contains(socket))
          .takeWhile(it -> !it.getCloses())
          .map(DirectMessage::getPayload)
          .toList();
    }
  }

  void disconnect(String socket) {
    synchronized (test) {
      requireOpen(socket);
      sockets.remove(socket);
      report(PresenceReport.newBuilder().addLeft(socket));
      test.dropClosedSockets();
    }
  }

  private void requireOpen(String socket) {
    if (!isOpen(socket)) {
      throw new IllegalArgumentException("no socket with the id " + socket + " is open");
    }
  }

  private void subscribe() {
    if (subscription == 0) {
      subscription =
          test.cluster().subscribe(object, events -> events.getDirectList().forEach(this::receive));
      report(PresenceReport.newBuilder().setWhole(true).addAllJoined(sockets));
    }
  }

  private void receive(DirectMessage message) {
    received.add(message);
    if (message.getCloses()) {
      test.closeLater(
          () -> message.getSocketsList().stream().filter(this::isOpen).forEach(this::disconnect));
    }
  }

  private void report(PresenceReport.Builder change) {
    test.cluster().report(change.setSubscription(subscription));
  }

  void crashOwner() {
    synchronized (test) {
      test.cluster().replaceOwnerOf(object);
      subscription = 0;
      if (!sockets.isEmpty()) {
        subscribe();
        test.dropClosedSockets();
      }
      raw.ownerChanged();
    }
  }

  <R> FrozenOwner<R> freezeOwnerDuring(Supplier<R> call) {
    synchronized (test) {
      Turn stale = test.cluster().stored(object).snapshot();
      var isThawed = new AtomicBoolean();
      crashOwner();
      return () -> {
        if (isThawed.getAndSet(true)) {
          throw new IllegalStateException("this owner has been thawed already");
        }
        return wake(stale, call);
      };
    }
  }

  private <R> R wake(Turn stale, Supplier<R> call) {
    synchronized (test) {
      waking = stale;
      try {
        R result = call.get();
        if (waking != null) {
          throw new IllegalStateException("the code that was given made no call to this object");
        }
        return result;
      } finally {
        waking = null;
      }
    }
  }

  void forgetEverything() {
    subscription = 0;
    sockets.clear();
    callers.clear();
    received.clear();
    raw.forgetEverything();
  }
}
