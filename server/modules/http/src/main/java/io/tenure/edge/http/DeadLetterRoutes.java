package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.InvalidProtocolBufferException;
import io.netty.handler.codec.http.FullHttpRequest;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.DeadLetterPage;
import io.tenure.wire.DeadLetterRequest;
import io.tenure.wire.DeadLetterRequest.Action;
import io.tenure.wire.Methods;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Serves one of an operator's requests about dead letters. A read-only admin token may learn which
 * objects have any. The letters themselves are users' data, and need a full one.
 */
record DeadLetterRoutes(Lane edge, AccessControl access, HttpConnection client) {
  private static final String SENDERS = "/v1/admin/dead-letters";
  private static final Pattern OF_OBJECT =
      Pattern.compile(
          "/v1/admin/objects/(?<type>[^/]+)/(?<name>[^/]+)/dead-letters"
              + "(?:/(?<ids>[^/]+)(?<resend>/resend)?)?");
  private static final Pattern IDS = Pattern.compile("([1-9][0-9]{0,17})(?:-([1-9][0-9]{0,17}))?");

  static boolean has(String path) {
    return path.equals(SENDERS) || OF_OBJECT.matcher(path).matches();
  }

  /** The request must have passed {@link AccessControl#admitOther}. */
  void serve(FullHttpRequest request, String path, Map<String, String> query) throws Refusal {
    Matcher parts = OF_OBJECT.matcher(path);
    if (!parts.matches()) {
      Routes.allow(request, GET, HEAD);
      String after = query.getOrDefault("after", "");
      whenKnown(
          edge.lister().listWithDeadLetters(after, Inputs.limit(query)),
          page ->
              client.respond(
                  Responses.json(new DeadLetterBodies.Senders(page.names(), page.next()))));
      return;
    }
    access.requireFullAdmin(request);
    String object = Inputs.object(parts.group("type"), parts.group("name"));
    if (parts.group("ids") == null) {
      Routes.allow(request, GET, HEAD);
      ask(object, listing(query));
    } else if (parts.group("resend") == null) {
      Routes.allow(request, DELETE);
      ask(object, change(Action.DISCARD, parts.group("ids")));
    } else {
      Routes.allow(request, POST);
      ask(object, change(Action.RESEND, parts.group("ids")));
    }
  }

  private static DeadLetterRequest listing(Map<String, String> query) throws Refusal {
    String after = query.getOrDefault("after", "0");
    if (!after.matches("[0-9]{1,18}")) {
      throw Refusal.badRequest("'after' is the 'next' of the page before");
    }
    return DeadLetterRequest.newBuilder()
        .setAfterNumber(Long.parseLong(after))
        .setThroughNumber(Long.MAX_VALUE - 1)
        .setLimit(Inputs.limit(query))
        .build();
  }

  private static DeadLetterRequest change(Action action, String ids) throws Refusal {
    Matcher range = IDS.matcher(ids);
    if (range.matches()) {
      long first = Long.parseLong(range.group(1));
      long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
      if (first <= last) {
        return DeadLetterRequest.newBuilder()
            .setAction(action)
            .setAfterNumber(first - 1)
            .setThroughNumber(last)
            .setLimit(Integer.MAX_VALUE)
            .build();
      }
    }
    throw Refusal.badRequest("name a dead letter by its id, such as 7, or several as in 1-250");
  }

  /** A call would give a mistyped name a home, so the name is looked up first. */
  private void ask(String object, DeadLetterRequest request) {
    boolean onlyReads = request.getAction() == Action.LIST;
    var call =
        new Invocation(
            object, Methods.DEAD_LETTERS, request.toByteString(), onlyReads, "", "", false);
    whenKnown(
        edge.inspector().object(object),
        found -> {
          if (found.shard() != null) {
            edge.call(client.share, call, result -> answer(request, result));
          } else if (onlyReads) {
            respondWith(request, DeadLetterPage.getDefaultInstance());
          } else {
            client.answer(Result.refusal(Code.NOT_FOUND, "there has never been such an object"));
          }
        });
  }

  private void answer(DeadLetterRequest request, Result result) {
    try {
      if (result.code() == Code.OK) {
        respondWith(request, DeadLetterPage.parseFrom(result.value()));
      } else {
        client.answer(result);
      }
    } catch (InvalidProtocolBufferException e) {
      HttpConnection.close(client.context(), e);
    }
  }

  private void respondWith(DeadLetterRequest request, DeadLetterPage page) {
    client.respond(
        Responses.json(
            request.getAction() == Action.LIST
                ? DeadLetterBodies.Listing.of(page)
                : DeadLetterBodies.Progress.of(page, request.getThroughNumber())));
  }

  private <T> void whenKnown(CompletableFuture<T> future, Consumer<T> then) {
    future.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            then.accept(value);
          } else {
            client.answer(Result.refusal(Code.UNAVAILABLE, "no replica answered in time"));
          }
        });
  }
}
