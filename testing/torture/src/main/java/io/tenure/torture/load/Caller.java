package io.tenure.torture.load;

import static java.util.stream.Collectors.joining;

import io.tenure.testkit.Call;
import io.tenure.testkit.Client;
import io.tenure.testkit.Patience;
import io.tenure.testkit.Reply;
import io.tenure.torture.history.Answer;
import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Entry.Call.Purpose;
import io.tenure.torture.history.Name;
import io.tenure.torture.history.Promise;
import io.tenure.torture.history.Recorder;
import io.tenure.torture.history.Request;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.SocketTimeoutException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Makes one attempt at a request over HTTP, or opens a socket, and records it. */
public final class Caller {
  private static final Duration NAME_TIMEOUT = Duration.ofSeconds(2);

  private final Recorder recorder;
  private final Set<Session> sessions = ConcurrentHashMap.newKeySet();

  public Caller(Recorder recorder) {
    this.recorder = recorder;
  }

  Recorder recorder() {
    return recorder;
  }

  public Entry.Call call(Edge edge, Request request, Purpose purpose, Duration timeout) {
    return call(edge, request, purpose, http -> new Client(edge.url()).send(http, timeout));
  }

  Entry.Call call(Edge edge, Request request, Purpose purpose, Function<Call, Reply> transport) {
    long sentMicros = recorder.nowMicros();
    Answer answer = send(request, transport);
    var call =
        new Entry.Call(sentMicros, recorder.nowMicros(), edge.id(), 0, purpose, request, answer);
    recorder.add(call);
    if (Answer.DISCONNECTED.equals(answer.code())) {
      pingSocketsOf(edge);
    }
    return call;
  }

  /** A call that stays out of the history, for a check of its own. Null if it did not succeed. */
  JsonNode peek(Edge edge, Request request, Duration timeout) {
    Answer answer = send(request, http -> new Client(edge.url()).send(http, timeout));
    return answer.succeeded() ? answer.value() : null;
  }

  /** The same, through one edge after another, since some may be gone for good. */
  JsonNode peekThroughAny(List<Edge> edges, Request request, Duration timeout) {
    return edges.stream()
        .map(edge -> peek(edge, request, timeout))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /**
   * Has the edge generate a name that begins with this text, and whose home is the edge's region.
   * It is for the time before the first fault, so a failure ends the run.
   */
  String generateName(Edge edge, String beginning) {
    return askForName(edge, Patience.LIMIT)
        .map(name -> beginning + name)
        .orElseThrow(() -> new IllegalStateException(edge.id() + " generated no name"));
  }

  /** The same during faults. If the edge is away, the text alone serves as an ordinary name. */
  String generateNameIfAble(Edge edge, String beginning) {
    Optional<String> name = askForName(edge, NAME_TIMEOUT);
    if (name.isEmpty()) {
      recorder.note("  " + edge.id() + " generated no name for " + beginning);
    }
    return beginning + name.orElse("");
  }

  /** Any answer but a name or a retryable refusal breaks the contract. */
  private Optional<String> askForName(Edge edge, Duration timeout) {
    Reply reply;
    try {
      reply = new Client(edge.url()).send(Call.of("POST", "/v1/names"), timeout);
    } catch (UncheckedIOException _) {
      return Optional.empty();
    }
    String name = reply.isOk() ? reply.json().path("name").asString("") : "";
    recorder.observe(
        Promise.CONTRACT,
        !name.isEmpty() || reply.isRetryable(),
        edge.id() + " generates a name, or says to retry: " + reply);
    return Optional.of(name).filter(it -> !it.isEmpty());
  }

  Session open(Edge edge, Name object, long after) {
    Session session = Session.open(recorder, edge, object, after);
    sessions.removeIf(Session::isOver);
    sessions.add(session);
    return session;
  }

  /**
   * A machine that loses power closes nothing, and a socket learns of that only by sending. Pings
   * wait for a sign of death, since regular ones would hide an edge that drops quiet sockets, or
   * that sits on events until it has something else to send.
   */
  private void pingSocketsOf(Edge edge) {
    sessions.stream().filter(session -> session.edge().equals(edge)).forEach(Session::ping);
  }

  static String pathOf(Name object) {
    return "/v1/objects/" + object;
  }

  private static Answer send(Request request, Function<Call, Reply> transport) {
    try {
      return answerOf(transport.apply(httpOf(request)));
    } catch (UncheckedIOException e) {
      return switch (e.getCause()) {
        case ConnectException _ -> Answer.notApplied(Answer.DISCONNECTED);
        case HttpTimeoutException _, SocketTimeoutException _ -> Answer.unknown(Answer.GAVE_UP);
        default -> Answer.unknown(Answer.DISCONNECTED);
      };
    } catch (JacksonException | NumberFormatException e) {
      return Answer.unknown(Answer.MALFORMED);
    }
  }

  private static Call httpOf(Request request) {
    String path = pathOf(request.object()) + "/" + request.method();
    if (request.reads()) {
      String query =
          request.args().properties().stream()
              .map(argument -> argument.getKey() + "=" + argument.getValue())
              .collect(joining("&"));
      Call get = Call.of("GET", query.isEmpty() ? path : path + "?" + query);
      return request.quorum() ? get.byQuorum() : get;
    }
    Call post = Call.of("POST", path).withBody(request.args().toString());
    return request.key() == null ? post : post.withKey(request.key());
  }

  private static Answer answerOf(Reply reply) {
    Answer answer = reply.isOk() ? Answer.ok(reply.json()) : Answer.problem(reply.json());
    return answer.from(
        reply.header("Tenure-Owner").orElse(null),
        Long.parseLong(reply.header("Tenure-Epoch").orElse("0")));
  }
}
