package io.tenure.bench.drive;

import io.tenure.bench.report.Failures;
import io.tenure.bench.workload.Request;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Says why a call has failed, in words that calls with the same fate have in common. */
final class Postmortem {
  private static final Pattern CODE = Pattern.compile("\"code\":\"(\\w+)");
  private static final Pattern DETAIL = Pattern.compile("\"detail\":\"([^\"]{1,120})");

  private Postmortem() {}

  /** {@code latest} is the last outage to have begun, or null. */
  static Failures.Reason of(Call call, Plan plan, Outage latest, long startNanos) {
    Request request = call.request;
    String reason =
        "%s%s %s, %s; %s"
            .formatted(
                latest == null
                    ? ""
                    : "%s, %s: "
                        .formatted(
                            latest.incident().label(),
                            latest.took(request.object()) ? "a lost object" : "another object"),
                request.write() ? "a write" : "a read",
                request.seat() == Request.OVER_HTTP ? "over HTTP" : "over a socket",
                call.stage.words,
                call.setback == null ? "no setback" : "last setback: " + alike(call.setback));
    String example =
        String.format(
            Locale.ROOT,
            "%s, due %.1f s after the warm-up began, with %d attempts and %.1f s in the queue",
            plan.population().path(request.object()),
            (call.dueNanos - startNanos) / 1e9,
            call.attempts,
            call.queuedNanos / 1e9);
    return new Failures.Reason(reason, 1, example);
  }

  private static String alike(String setback) {
    Matcher code = CODE.matcher(setback);
    Matcher detail = DETAIL.matcher(setback);
    String words = code.find() && detail.find() ? code.group(1) + ", " + detail.group(1) : setback;
    return words.replaceAll("\\w+/bench-[\\w-]+", "OBJECT").replaceAll("\\d+", "N");
  }
}
