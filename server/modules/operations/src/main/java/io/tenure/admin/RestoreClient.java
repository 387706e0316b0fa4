package io.tenure.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreRequest;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Makes the HTTP requests that restore one object. Any thread may use it. */
public final class RestoreClient {
  private static final Duration PAUSE = Duration.ofMillis(500);

  /** Its message is for the operator. */
  public static final class Failed extends Exception {
    Failed(String message) {
      super(message);
    }
  }

  private final String object;
  private final List<Contact> edges;
  private final Duration patience;
  private final AtomicInteger lastToAnswer;

  /** The object is "type/name". */
  public RestoreClient(
      String object, List<URI> edges, AdminCredentials credentials, Duration patience) {
    this(
        object,
        edges.stream().map(url -> Contact.at(url, credentials)).toList(),
        patience,
        new AtomicInteger());
  }

  private RestoreClient(
      String object, List<Contact> edges, Duration patience, AtomicInteger lastToAnswer) {
    this.object = object;
    this.edges = edges;
    this.patience = patience;
    this.lastToAnswer = lastToAnswer;
  }

  /** It shares this one's connections. */
  public RestoreClient forObject(String other) {
    return new RestoreClient(other, edges, patience, lastToAnswer);
  }

  public String object() {
    return object;
  }

  public RestoreHead ask(RestoreRequest request) throws Failed, InterruptedException {
    try {
      return RestoreHead.parseFrom(
          JsonMapper.shared()
              .readTree(send("POST", Contact.pathOf(object) + "/restore", request.toByteArray()))
              .required("head")
              .binaryValue());
    } catch (JacksonException | InvalidProtocolBufferException _) {
      throw new Failed("what answers at --url is no node");
    }
  }

  public String clusterId() throws Failed, InterruptedException {
    try {
      return JsonMapper.shared()
          .readTree(send("GET", "cluster", new byte[0]))
          .required("cluster")
          .asString();
    } catch (JacksonException _) {
      throw new Failed("what answers at --url is no node of a cluster");
    }
  }

  /** What a node's clock says. One of 0.4.0 does not tell. */
  public Optional<String> time() throws Failed, InterruptedException {
    return JsonMapper.shared()
        .readTree(send("GET", "cluster", new byte[0]))
        .optional("time")
        .map(JsonNode::asString);
  }

  public Status status() throws Failed, InterruptedException {
    return Contact.parse(send("GET", "status", new byte[0]));
  }

  /**
   * Every request is safe to repeat, so it goes to each edge in turn until one has an answer.
   *
   * @param path what follows "/v1/admin/"
   */
  public String send(String verb, String path, byte[] body) throws Failed, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (int next = lastToAnswer.get(); ; next = (next + 1) % edges.size()) {
      try {
        String answer = edges.get(next).send(verb, path, body);
        lastToAnswer.set(next);
        return answer;
      } catch (Contact.Failure e) {
        if (!e.isPassing() || System.nanoTime() - deadlineNanos > 0) {
          throw new Failed(e.getMessage());
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
