package io.tenure.edge.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.admin.ClusterControls;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Lane;
import io.tenure.edge.Result;
import io.tenure.wire.ImportBatch;
import io.tenure.wire.Methods;
import io.tenure.wire.RestorePieces;
import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * {@code POST /v1/admin/import}, which only the command uses. It makes one call for each object of
 * a batch, and answers for each by itself.
 */
final class ImportRoute {
  static final String PATH = "/v1/admin/import";

  private final Lane edge;
  private final HttpConnection client;
  private final List<Map<String, ?>> answers = new ArrayList<>();
  private int unanswered;

  ImportRoute(Lane edge, HttpConnection client) {
    this.edge = edge;
    this.client = client;
  }

  /** A GET, by which the command learns how the deployed types store their values. */
  static CompletableFuture<EncodedResponse> describeTypes(ClusterControls cluster) {
    Result tooEarly = Result.refusal(Code.REJECTED, "the cluster's upgrade is not over yet");
    return cluster
        .fields()
        .thenApply(
            fields ->
                fields
                    .map(it -> Responses.json(Map.of("types", it.toByteArray())))
                    .orElseGet(() -> Responses.of(tooEarly)))
        .exceptionally(
            _ -> Responses.of(Result.refusal(Code.UNAVAILABLE, "no host answered in time")));
  }

  void serve(ByteString body) throws Refusal {
    List<ImportBatch.Item> items;
    try {
      items = ImportBatch.parseFrom(body).getItemsList();
    } catch (InvalidProtocolBufferException _) {
      items = List.of();
    }
    if (items.isEmpty() || items.size() > RestorePieces.MOST_IMPORTED_AT_ONCE) {
      throw Refusal.badRequest("this path is for ./tenure import");
    }
    unanswered = items.size();
    answers.addAll(Collections.nCopies(items.size(), Map.of()));
    for (int i = 0; i < items.size(); i++) {
      int place = i;
      try {
        edge.call(client.share, callOf(items.get(i)), result -> answer(place, result));
      } catch (Refusal refusal) {
        answer(place, refusal.result());
      }
    }
  }

  private static Invocation callOf(ImportBatch.Item item) throws Refusal {
    String[] parts = item.getObject().split("/", 2);
    if (parts.length < 2) {
      throw Refusal.badRequest("an object is named TYPE/NAME");
    }
    String type = Inputs.type(URLEncoder.encode(parts[0], UTF_8));
    return new Invocation(
        type + "/" + Inputs.name(parts[1]),
        Methods.RESTORE,
        item.getRequest(),
        false,
        "",
        Inputs.home(item.getHome()),
        false);
  }

  private void answer(int place, Result result) {
    answers.set(
        place,
        result.code() == Code.OK
            ? Map.of("head", result.value().toByteArray())
            : Map.of(
                "detail", result.explanation().detail(), "retryable", result.code().isRetryable()));
    if (--unanswered == 0) {
      client.respond(Responses.json(answers));
    }
  }
}
