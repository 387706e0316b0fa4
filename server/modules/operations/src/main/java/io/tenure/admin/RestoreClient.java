package io.tenure.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.wire.RestoreHead;
import io.tenure.wire.RestoreRequest;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import tools.jackson.core.JacksonException;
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
  private volatile int lastToAnswer;

  /** The object is "type/name". */
  public RestoreClient(
      String object, List<URI> edges, AdminCredentials credentials, Duration patience) {
    this.object = object;
    this.edges = edges.stream().map(url -> Contact.at(url, credentials)).toList();
    this.patience = patience;
  }

  public String object() {
    return object;
  }

  /** Every request is safe to repeat, so it goes to each edge in turn until one has an answer. */
  public RestoreHead ask(RestoreRequest request) throws Failed, InterruptedException {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    for (int next = lastToAnswer; ; next = (next + 1) % edges.size()) {
      try {
        String json =
            edges
                .get(next)
                .send("POST", Contact.pathOf(object) + "/restore", request.toByteArray());
        lastToAnswer = next;
        return RestoreHead.parseFrom(
            JsonMapper.shared().readTree(json).required("head").binaryValue());
      } catch (JacksonException | InvalidProtocolBufferException _) {
        throw new Failed("what answers at --url is no node");
      } catch (Contact.Failure e) {
        if (!e.isPassing() || System.nanoTime() - deadlineNanos > 0) {
          throw new Failed(e.getMessage());
        }
        Thread.sleep(PAUSE);
      }
    }
  }
}
