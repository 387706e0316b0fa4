package io.tenure.host.object;

import io.tenure.runtime.Forecast;

/** Decides which of an object's waiting calls get a {@link Forecast}. */
final class Forecasts {
  private Forecasts() {}

  /**
   * Returns null if the call gets none.
   *
   * @param isNext whether no other call waits for the object
   * @param latest that of the call which came before it, or null
   */
  static Forecast of(Request request, Activation activation, boolean isNext, Forecast latest) {
    if (!(request.work instanceof Work.Invoke
            || (request.work instanceof Work.Raw(var raw) && raw.isMessage()))
        || request.mistake() != null
        || activation.quarantineRefusal().isPresent()) {
      return null;
    }
    Tenancy tenancy = activation.tenancy;
    return activation
        .type()
        .forecast(
            new Forecast.WaitingCall(
                tenancy.shared.context().loop(),
                activation.object,
                request.call.getMethod(),
                request.work.arguments(request),
                isNext ? activation.live().instance() : null,
                isNext ? null : latest,
                () ->
                    tenancy.mayStart(0, tenancy.nanoTime())
                        && !activation.isClosed()
                        && !request.isExpired(tenancy.nanoTime())));
  }
}
