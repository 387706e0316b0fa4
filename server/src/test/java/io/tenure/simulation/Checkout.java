package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Duration;

/** Its alarms book a seat and charge a wallet, and look at those objects on the way. */
public final class Checkout extends DurableObject {
  record Receipt(long number) {}

  private final Cell<String> status = cell("status", "new");
  private final Cell<Long> count = cell("count", 0L);
  private final Cell<Boolean> isReady = cell("isReady", true);

  public void begin(String way) {
    setAlarm(way, now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    status.set(
        switch (alarm.name()) {
          case "gives the seat back" -> bookOrGiveBack();
          case "gives it back on any failure" -> bookOrGiveBackOnAnyFailure();
          case "has the desk give it back" -> bookOrHaveTheDeskGiveBack();
          case "writes to the desk" -> bookOrHaveTheDeskWrite();
          case "books at the desk" -> bookAtTheDeskOrGiveBack();
          case "tells the desk of a rejection" -> bookOrHaveTheDeskGiveBackOnRejection();
          case "goes by its own state" -> bookOrGiveBackByState(/* charges= */ true);
          case "goes by its own state, and charges nothing" -> bookOrGiveBackByState(false);
          case "has the desk give it back, and charges nothing" -> bookForFree();
          case "unless booked at the desk" -> bookAtTheDeskUnlessBooked();
          case "closes the desk on a rejection" -> bookOrCloseTheDeskOnRejection();
          case "does not wait for the desk" -> bookOrGiveBackInAHurry();
          case "reports a slow desk" -> bookOrGiveBackAndReport();
          case "hurries the desk on a rejection" -> bookOrGiveBackInAHurryOnRejection();
          case "charges first" -> chargeAndThenBook();
          case "tells the desk twice" -> chargeWhileTheDeskIsClosed();
          case "unless cancelled" -> bookUnlessCancelled();
          case "unless booked" -> bookUnlessBooked();
          default -> throw new IllegalArgumentException(alarm.name());
        });
  }

  public void ship() {
    at("courier").within(Duration.ofSeconds(1)).call(Checkout::take);
  }

  private String bookOrGiveBack() {
    at("seat").call(Checkout::take);
    if (!at("wallet").call(Checkout::isReady)) {
      at("seat").call(Checkout::takeBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked with receipt " + at("wallet").call(Checkout::take).number();
  }

  private String bookOrGiveBackOnAnyFailure() {
    at("seat").call(Checkout::take);
    try {
      requireMoney();
      return "booked with receipt " + at("wallet").call(Checkout::take).number();
    } catch (RuntimeException failure) {
      at("seat").call(Checkout::takeBack);
      throw failure;
    }
  }

  private String bookOrHaveTheDeskGiveBack() {
    at("seat").call(Checkout::take);
    if (!at("wallet").call(Checkout::isReady)) {
      at("desk").call(Checkout::giveSeatBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked with receipt " + at("wallet").call(Checkout::take).number();
  }

  public void giveSeatBack() {
    at("seat").call(Checkout::takeBack);
  }

  private String bookOrHaveTheDeskWrite() {
    at("seat").call(Checkout::take);
    if (!at("wallet").call(Checkout::isReady)) {
      at("desk").call(Checkout::sendSeatBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked with receipt " + at("wallet").call(Checkout::take).number();
  }

  public void sendSeatBack() {
    at("seat").send(Checkout::takeBack);
  }

  private String bookAtTheDeskOrGiveBack() {
    at("desk").call(Checkout::takeSeat);
    if (!at("wallet").call(Checkout::isReady)) {
      at("seat").call(Checkout::takeBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked with receipt " + at("wallet").call(Checkout::take).number();
  }

  public void takeSeat() {
    at("seat").call(Checkout::take);
  }

  private String bookOrHaveTheDeskGiveBackOnRejection() {
    at("seat").call(Checkout::take);
    try {
      at("wallet").call(Checkout::take);
    } catch (Rejected rejected) {
      at("desk").call(Checkout::giveSeatBack);
      throw rejected;
    }
    return "booked";
  }

  private String bookOrCloseTheDeskOnRejection() {
    at("seat").call(Checkout::take);
    try {
      at("wallet").call(Checkout::take);
    } catch (Rejected rejected) {
      at("desk").call(Checkout::setReady, false);
      throw rejected;
    }
    return "booked";
  }

  private String bookOrGiveBackByState(boolean charges) {
    at("seat").call(Checkout::take);
    if (!isReady.get()) {
      at("seat").call(Checkout::takeBack);
      throw new IllegalStateException("the order is on hold");
    }
    if (charges) {
      at("wallet").call(Checkout::take);
    }
    return "booked";
  }

  private String bookOrGiveBackInAHurry() {
    at("seat").call(Checkout::take);
    if (!isReady.get()) {
      try {
        at("desk").within(Duration.ofSeconds(1)).call(Checkout::giveSeatBack);
      } catch (CallFailed _) {
        // The desk will finish by itself.
      }
      throw new IllegalStateException("the order is on hold");
    }
    return "booked";
  }

  private String bookOrGiveBackInAHurryOnRejection() {
    at("seat").call(Checkout::take);
    try {
      at("wallet").call(Checkout::take);
    } catch (Rejected rejected) {
      try {
        at("desk").within(Duration.ofSeconds(1)).call(Checkout::giveSeatBack);
      } catch (CallFailed _) {
        // The desk will finish by itself.
      }
      throw rejected;
    }
    return "booked";
  }

  private String bookOrGiveBackAndReport() {
    at("seat").call(Checkout::take);
    if (isReady.get()) {
      return "booked";
    }
    try {
      at("desk").within(Duration.ofSeconds(1)).call(Checkout::giveSeatBack);
      return "cancelled";
    } catch (CallFailed _) {
      at("monitor").call(Checkout::take);
      throw new IllegalStateException("the desk is slow");
    }
  }

  private String bookForFree() {
    at("seat").call(Checkout::take);
    if (!at("wallet").call(Checkout::isReady)) {
      at("desk").call(Checkout::giveSeatBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked";
  }

  private String bookAtTheDeskUnlessBooked() {
    if (at("seat").call(Checkout::count) == 0) {
      at("desk").call(Checkout::takeSeat);
      at("wallet").call(Checkout::take);
    }
    return "booked";
  }

  private String chargeAndThenBook() {
    long receipt =
        at("wallet").call(Checkout::isReady) ? at("wallet").call(Checkout::take).number() : 0;
    at("seat").call(Checkout::take);
    if (receipt == 0) {
      at("seat").call(Checkout::takeBack);
      throw new IllegalStateException("the wallet is empty");
    }
    return "booked";
  }

  private String chargeWhileTheDeskIsClosed() {
    at("desk").call(Checkout::setReady, false);
    try {
      requireMoney();
      at("wallet").call(Checkout::take);
      return "booked";
    } finally {
      at("desk").call(Checkout::setReady, true);
    }
  }

  private void requireMoney() {
    if (!at("wallet").call(Checkout::isReady)) {
      throw new IllegalStateException("the wallet is empty");
    }
  }

  private String bookUnlessCancelled() {
    if (!at("seat").call(Checkout::isReady)) {
      return "cancelled";
    }
    at("seat").call(Checkout::take);
    at("wallet").call(Checkout::take);
    return "booked";
  }

  private String bookUnlessBooked() {
    try {
      if (at("seat").call(Checkout::count) == 0) {
        at("seat").call(Checkout::take);
      }
      if (!at("wallet").call(Checkout::isReady)) {
        throw new IllegalStateException("the wallet is empty");
      }
      at("wallet").call(Checkout::take);
      return "booked";
    } finally {
      at("desk").call(Checkout::setReady, true);
    }
  }

  public Receipt take() {
    if (!isReady.get()) {
      throw new Rejected("it is closed");
    }
    return new Receipt(count.update(it -> it + 1));
  }

  public void takeBack() {
    count.update(it -> it - 1);
  }

  public void setReady(boolean to) {
    isReady.set(to);
  }

  @ReadOnly
  public boolean isReady() {
    return isReady.get();
  }

  @ReadOnly
  public long count() {
    return count.get();
  }

  @ReadOnly
  public String status() {
    return status.get();
  }

  private ObjectRef<Checkout> at(String name) {
    return object(Checkout.class, name);
  }
}
