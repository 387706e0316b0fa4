package io.tenure.system.calls;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Runs one of several programs that charge parties. None of them does anything to make a retry
 * safe. The shop notes whom it has charged in the same turn, so its notes must agree with the
 * parties.
 */
public final class Shop extends DurableObject {
  /** Each JVM lists these in an order of its own. */
  static final Set<String> COURIERS = Set.of("ann", "bob", "cy");

  /** The kind of turn that runs the program. */
  public enum Root {
    CLIENT,
    MESSAGE,
    ALARM,
    UNDELIVERED,
    EFFECT
  }

  /** Each fails for as long as the card or the gate is closed, unless it says otherwise. */
  public enum Program {
    /** Sends an invoice if the card refuses, and throws the card's rejection again. */
    RETHROWN_FALLBACK,
    /** Sends an invoice unless it has a proper receipt from the card, and fails at the gate. */
    FALLBACK_BY_RESULT,
    /** Sends an invoice unless a read says that the card is open, and fails at the gate. */
    FALLBACK_BY_READ,
    /** Takes a seat, and gives it back before it throws. */
    UNDOING,
    /** The same through a desk, which gives the seat back but answers too late. */
    SLOW_UNDOING,
    /** Charges whoever is ready, checks their receipts, and throws if anybody was not. */
    WHOEVER_IS_READY,
    /** Chooses its courier by the clock, and fails at the gate. */
    BY_THE_CLOCK,
    /** Takes a seat and throws, until a deadline has passed. Then it only sends an invoice. */
    GIVING_UP,
    /**
     * Never fails. It catches the card's rejection and the desk's time-out, and sends an invoice.
     */
    CAUGHT_FAILURES,
    /**
     * Chooses by a set's order, the clock and its jar, and then waits for the gate to open. It too
     * gives up at the deadline.
     */
    LINGERING
  }

  record Start(Program program) implements Effect {
    @Override
    public String run(Context context) {
      return "";
    }
  }

  private final DurableMap<Boolean> charged = map("charged", Boolean.class);
  private final Cell<Boolean> isDone = cell("done", false);
  private final Cell<Long> deadlineMillis = cell("deadline", Long.MAX_VALUE);

  public void begin(Root root, Program program) {
    switch (root) {
      case CLIENT -> run(program);
      case MESSAGE -> object(Shop.class, name()).send(Shop::run, program);
      case ALARM -> setAlarm(program.name(), now());
      case UNDELIVERED -> object(Shop.class, name()).send(Shop::refuse, program);
      case EFFECT -> startEffect(new Start(program));
    }
  }

  public void endPatience() {
    deadlineMillis.set(now().toEpochMilli());
  }

  public void refuse(Program program) {
    if (!isDone.get()) {
      throw new Rejected("the hook is to run " + program);
    }
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    run(Program.valueOf(alarm.name()));
  }

  @Override
  protected void onUndelivered(Undelivered message) {
    if (message.method().equals("refuse")) {
      run(message.argument("program", Program.class));
    }
  }

  @Override
  protected void onEffect(EffectResult result) {
    run(((Start) result.effect()).program());
  }

  /** The monitor hears of each failure, by a call that stays done. */
  public void run(Program program) {
    if (isDone.get()) {
      return;
    }
    isDone.set(true);
    try {
      play(program);
    } catch (Rejected failure) {
      tellMonitor();
      throw failure;
    }
  }

  /** Null until the program has taken effect. */
  @ReadOnly
  public List<String> charged() {
    return isDone.get() ? List.copyOf(charged.all().keySet()) : null;
  }

  private void play(Program program) {
    switch (program) {
      case RETHROWN_FALLBACK -> {
        try {
          charge("card");
        } catch (Rejected refusal) {
          charge("invoice");
          throw refusal;
        }
      }
      case FALLBACK_BY_RESULT -> {
        if (!triesToCharge("card")) {
          charge("invoice");
        }
        charge("gate");
      }
      case FALLBACK_BY_READ -> {
        charge(party("card").call(Party::isOpen) ? "card" : "invoice");
        charge("gate");
      }
      case UNDOING -> takeSeatOrUndo(() -> party("seat").call(Party::refund));
      case SLOW_UNDOING -> takeSeatOrUndo(this::askDeskToRefundSeat);
      case WHOEVER_IS_READY -> {
        List<String> owing = new ArrayList<>(List.of("card", "ann", "gate", "bob"));
        owing.removeIf(this::triesToCharge);
        if (!owing.isEmpty()) {
          throw new Rejected(owing + " have yet to pay");
        }
      }
      case BY_THE_CLOCK -> {
        charge(List.of("ann", "bob", "cy").get((int) (now().toEpochMilli() % 3)));
        charge("gate");
      }
      case GIVING_UP -> {
        if (now().toEpochMilli() < deadlineMillis.get()) {
          charge("seat");
          throw new Rejected("there is still time");
        }
        charge("invoice");
      }
      case CAUGHT_FAILURES -> {
        triesToCharge("card");
        askDeskToRefundSeat();
        charge("seat");
        charge("invoice");
      }
      case LINGERING -> linger();
    }
  }

  private void takeSeatOrUndo(Runnable undo) {
    charge("seat");
    if (!party("card").call(Party::isOpen)) {
      undo.run();
      throw new Rejected("the card is closed");
    }
    charge("card");
  }

  private void askDeskToRefundSeat() {
    try {
      party("desk")
          .within(Duration.ofMillis(Party.SLOW_MILLIS / 2))
          .call(Party::refundSlowly, party("seat").name());
      charged.put("a refund that came in time", true);
    } catch (CallFailed failure) {
      if (!failure.code().equals("timeout")) {
        throw failure;
      }
    }
  }

  private void linger() {
    if (now().toEpochMilli() >= deadlineMillis.get()) {
      charge("invoice");
      return;
    }
    charge(COURIERS.iterator().next());
    charge(now().toEpochMilli() % 2 == 0 ? "seat" : "desk");
    charge(isSecondEdition() ? "invoice" : "card");
    tellMonitor();
    // This ends in a time-out, after which the turn is tried again.
    boolean isOpen = false;
    while (!isOpen) {
      isOpen = party("gate").call(Party::isOpenOrNap);
    }
  }

  @ReadOnly
  public boolean isSecondEdition() {
    return Shop.class.getResource("SecondEdition.class") != null;
  }

  private boolean triesToCharge(String party) {
    try {
      Party.Receipt receipt = charge(party);
      return receipt.status().equals("paid")
          && receipt.amount().signum() > 0
          && COURIERS.contains(receipt.items().getFirst());
    } catch (Rejected _) {
      return false;
    }
  }

  private Party.Receipt charge(String party) {
    Party.Receipt receipt = party(party).call(Party::charge, COURIERS);
    charged.put(party, true);
    return receipt;
  }

  private void tellMonitor() {
    party("monitor").independently("report").call(Party::charge, COURIERS);
  }

  private ObjectRef<Party> party(String role) {
    return object(Party.class, name() + "-" + role);
  }
}
