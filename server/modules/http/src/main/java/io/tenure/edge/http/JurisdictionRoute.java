package io.tenure.edge.http;

import static io.netty.handler.codec.http.HttpMethod.POST;

import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tenure.admin.ClusterControls;
import io.tenure.admin.ClusterControls.Outcome;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** An operator's request for a jurisdiction, or for more regions in one. */
final class JurisdictionRoute {
  private static final Pattern PATH =
      Pattern.compile("/v1/admin/jurisdictions/([^/]{1,96})(/extend)?");

  private JurisdictionRoute() {}

  static boolean has(String path) {
    return PATH.matcher(path).matches();
  }

  static CompletableFuture<Outcome> serve(
      FullHttpRequest request, String path, ClusterControls cluster) throws Refusal {
    Routes.allow(request, POST);
    Map<String, String> query = Inputs.parameters(new QueryStringDecoder(request.uri()).rawQuery());
    String regions = query.getOrDefault("regions", "");
    String prefix = query.getOrDefault("prefix", "");
    if (regions.isEmpty()) {
      throw Refusal.badRequest("'regions' must name regions, with commas between them");
    } else if (prefix.isEmpty() == PATH.matcher(path).replaceFirst("$2").isEmpty()) {
      throw Refusal.badRequest(
          "a new jurisdiction needs a 'prefix', and it cannot be changed later");
    }
    String name = PATH.matcher(path).replaceFirst("$1");
    return cluster.declare(name, prefix, List.of(regions.split(",", -1)));
  }
}
