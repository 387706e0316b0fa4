package io.tenure.shop;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Internal;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** A checkout, which reserves all its products or none, and gives them back unless it is paid. */
public final class Order extends DurableObject {
  public enum Status {
    NEW,
    RESERVED,
    PAID,
    EXPIRED
  }

  static final Duration TIME_TO_PAY = Duration.ofMinutes(15);
  private static final int MAX_PRODUCTS = 20;

  private final Cell<Status> status = cell("status", Status.NEW);
  private final Cell<Long> totalCents = cell("totalCents", 0L);
  private final DurableMap<Integer> reserved = map("reserved", Integer.class);

  /** Reserves so many units of each product, and returns the price of all in cents. */
  public long checkOut(Map<String, Integer> cart) {
    if (status.get() != Status.NEW) {
      throw new Rejected("the order is " + status.get());
    }
    if (cart.isEmpty() || cart.size() > MAX_PRODUCTS) {
      throw new Rejected("an order has from 1 to " + MAX_PRODUCTS + " products");
    }
    // Each call locks its product. Orders that lock in the same order never wait for each other in
    // a circle.
    new TreeMap<>(cart).forEach(this::reserve);
    setAlarm("expiry", now().plus(TIME_TO_PAY));
    become(Status.RESERVED);
    return totalCents.get();
  }

  private void reserve(String product, Integer units) {
    if (units == null || units < 1) {
      throw new Rejected("order at least one unit of " + product);
    }
    // If this product refuses, the turn is rolled back together with its earlier calls.
    long cents = object(Product.class, product).call(Product::reserve, units);
    totalCents.update(total -> Math.addExact(total, cents));
    reserved.put(product, units);
  }

  /** Being internal, this cannot be called by the buyer, whose token opens the other methods. */
  @Internal
  public void pay(PaymentHook.Payment payment) {
    if (status.get() != Status.RESERVED || payment.cents() != totalCents.get()) {
      throw new Rejected("the order is " + status.get() + " and costs " + totalCents.get());
    }
    clearAlarm("expiry");
    become(Status.PAID);
  }

  @Override
  protected void onAlarm(Alarm expiry) {
    reserved
        .all()
        .forEach((product, units) -> object(Product.class, product).send(Product::release, units));
    become(Status.EXPIRED);
  }

  @ReadOnly
  public Status status() {
    return status.get();
  }

  private void become(Status next) {
    status.set(next);
    emit(next);
  }
}
