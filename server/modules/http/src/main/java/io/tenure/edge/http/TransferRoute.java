package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.POST;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.ClusterControls.Outcome;
import io.tenure.edge.Code;
import io.tenure.edge.Result;
import io.tenure.wire.Shares;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An operator's request that one shard give some shares of the names to another. */
final class TransferRoute {
  private static final Pattern PATH = Pattern.compile("/v1/admin/shards/(\\d{1,9})/transfer");
  private static final Pattern SHARD = Pattern.compile("\\d{1,9}");
  private static final Pattern RANGE = Pattern.compile("(\\d{1,4})(?:-(\\d{1,4}))?");

  private TransferRoute() {}

  static boolean has(String path) {
    return PATH.matcher(path).matches();
  }

  static CompletableFuture<EncodedResponse> serve(
      FullHttpRequest request, String path, ClusterControls cluster) throws Refusal {
    Routes.allow(request, POST);
    Map<String, List<String>> query = new QueryStringDecoder(request.uri()).parameters();
    String to = query.getOrDefault("to", List.of("")).getFirst();
    if (!SHARD.matcher(to).matches()) {
      throw new Refusal(Code.BAD_REQUEST, "'to' must be the id of a shard");
    }
    int from = Integer.parseInt(PATH.matcher(path).replaceFirst("$1"));
    BitSet shares = sharesIn(query.getOrDefault("shares", List.of("")).getFirst());
    return cluster
        .moveShares(from, Integer.parseInt(to), shares)
        .thenApply(TransferRoute::responseTo);
  }

  private static BitSet sharesIn(String text) throws Refusal {
    Matcher range = RANGE.matcher(text);
    if (range.matches()) {
      int first = Integer.parseInt(range.group(1));
      int last = range.group(2) == null ? first : Integer.parseInt(range.group(2));
      if (first <= last && last < Shares.COUNT) {
        var shares = new BitSet();
        shares.set(first, last + 1);
        return shares;
      }
    }
    throw new Refusal(
        Code.BAD_REQUEST,
        "'shares' must be a number from 0 to %d, or a range of them such as 0-63"
            .formatted(Shares.COUNT - 1));
  }

  private static EncodedResponse responseTo(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Done _ -> Responses.json(Map.of());
      case Outcome.Refused(var why) -> Responses.of(Result.refusal(Code.REJECTED, why));
      case Outcome.NoAnswer _, Outcome.NoSuchNode _ -> {
        ByteString why = ByteString.copyFromUtf8("the shares have not all moved yet; ask again");
        yield Responses.of(new Result(Code.TIMEOUT, why, "", 0, /* mayHaveApplied= */ true));
      }
    };
  }
}
