package io.tenure.host.calls;

import io.tenure.host.commit.OutputGate;
import io.tenure.host.turn.TenancyView;
import io.tenure.wire.Call;
import io.tenure.wire.KeyedCall;
import io.tenure.wire.Methods;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells the callees of a turn that they may drop its {@link KeptAnswers}, once the turn is durable.
 * That stays true, so it needs no lease. It tries only for a while: see {@link SpentAnswers}.
 */
public final class AnswerRelease implements OutputGate.Output {
  private static final int ATTEMPTS = 10;
  private static final int ATTEMPT_MILLIS = 9_000;
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final TenancyView tenancy;
  private final String caller;
  private final Map<String, Set<String>> rowsByCallee = new LinkedHashMap<>(0);

  private final Consumer<Boolean> then;
  private int ended;
  private boolean haveAllHeard = true;

  /** In the end {@code then} hears whether every callee has dropped its answers. */
  public AnswerRelease(
      TenancyView tenancy, String caller, List<KeyedCall> calls, Consumer<Boolean> then) {
    this.then = then;
    this.tenancy = tenancy;
    this.caller = caller;
    for (KeyedCall call : calls) {
      rowsByCallee
          .computeIfAbsent(call.getCallee(), _ -> new LinkedHashSet<>())
          .addAll(KeptAnswers.rowNames(call.getKey(), call.getAnswerBytes()));
    }
  }

  @Override
  public int bytes() {
    return 0;
  }

  @Override
  public void send() {
    rowsByCallee.forEach(
        (callee, rows) ->
            attempt(
                Call.newBuilder()
                    .setObject(callee)
                    .setMethod(Methods.RELEASE_ANSWERS)
                    .setTimeLeftMillis(ATTEMPT_MILLIS)
                    .setOrigin(
                        ObjectOrigin.newBuilder().setObject(caller).addAllReleasedAnswers(rows))
                    .build(),
                ATTEMPTS));
  }

  @Override
  public void abandon() {}

  /** A backup whose snapshot of the caller lacks the turn must still hold the answers. */
  private void attempt(Call release, int attemptsLeft) {
    tenancy
        .messaging()
        .router
        .route(
            release,
            () -> !tenancy.holdsMessages(),
            reply -> {
              Status status = reply.getStatus();
              boolean hasHeard = status == Status.OK || status == Status.UNKNOWN_METHOD;
              if (!hasHeard && attemptsLeft > 1) {
                Runnable again = () -> attempt(release, attemptsLeft - 1);
                tenancy.context().loop().after(PAUSE.toNanos(), again);
                return;
              }
              haveAllHeard &= hasHeard;
              if (++ended == rowsByCallee.size()) {
                then.accept(haveAllHeard);
              }
            });
  }
}
