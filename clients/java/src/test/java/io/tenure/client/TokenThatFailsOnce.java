package io.tenure.client;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** At first it throws a checked exception, as a supplier in Kotlin may. */
final class TokenThatFailsOnce implements Supplier<String> {
  private final AtomicBoolean hasFailed = new AtomicBoolean();

  @Override
  public String get() {
    return hasFailed.getAndSet(true) ? "token" : fail();
  }

  @SuppressWarnings("unchecked")
  private static <E extends Exception> String fail() throws E {
    throw (E) new IOException("the token service is down");
  }
}
