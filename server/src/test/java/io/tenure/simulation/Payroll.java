package io.tenure.simulation;

import io.tenure.api.Alarm;
import io.tenure.api.CallFailed;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Its turns pay several accounts, and need a further attempt. */
public final class Payroll extends DurableObject {
  record Receipt(long number) {}

  record Statement(BigDecimal amount, DayOfWeek day, Optional<String> note) {
    int weight() {
      return amount.intValue() + day.getValue() + note.orElse("").length();
    }
  }

  private final Cell<Long> deadlineMillis = cell("deadlineMillis", 0L);
  private final Cell<Long> payments = cell("payments", 0L);
  private final Cell<Boolean> isReady = cell("isReady", true);
  private final Cell<Boolean> isDone = cell("isDone", false);
  private final Cell<String> members = cell("members", "ann,bob");

  public void begin(String way) {
    deadlineMillis.set(now().toEpochMilli() + 2000);
    setAlarm(way, now());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    if (alarm.name().equals("gives up") && alarm.attempt() > 2) {
      at("ann").call(Payroll::takeBack);
      at("cy").call(Payroll::pay);
      isDone.set(true);
    } else if (alarm.name().equals("gives up on the second") && alarm.attempt() > 2) {
      at("ann").call(Payroll::pay);
      at("cy").call(Payroll::pay);
      isDone.set(true);
    } else if (alarm.name().equals("rewords the timeout") && alarm.attempt() > 2) {
      at("ann").call(Payroll::pay);
      isDone.set(true);
    } else if (alarm.name().endsWith("and gives up") && alarm.attempt() > 2) {
      at("ann").call(Payroll::pay);
      if (alarm.name().contains("tells")) {
        at("cy").call(Payroll::pay);
      }
      isDone.set(true);
    } else {
      run(alarm.name());
    }
  }

  public void run(String way) {
    List<String> accounts = List.of(members.get().split(","));
    switch (way) {
      case "gives up", "gives up on the second", "each" ->
          accounts.forEach(it -> at(it).call(Payroll::pay));
      case "expires" -> {
        if (isInTime()) {
          accounts.forEach(it -> at(it).call(Payroll::pay));
        }
      }
      case "chooses" -> {
        long _ = at(isInTime() ? "ann" : "cy").call(Payroll::pay).number();
        at("bob").call(Payroll::pay);
      }
      case "chooses and checks" -> {
        long _ = at(isInTime() ? "ann" : "cy").call(Payroll::pay).number();
        if (!at("bob").call(Payroll::isReady)) {
          throw new IllegalStateException("bob is not ready");
        }
      }
      case "chooses and throws" -> {
        Receipt _ = at(isInTime() ? "ann" : "cy").call(Payroll::pay);
        if (!isReady.get()) {
          throw new IllegalStateException("the payer is not ready");
        }
      }
      case "chooses, asks and tells" -> {
        Receipt _ = at(isInTime() ? "ann" : "cy").call(Payroll::pay);
        boolean isBobReady = at("bob").call(Payroll::isReady);
        at("audit").call(Payroll::tryToPay);
        if (!isBobReady) {
          throw new IllegalStateException("bob is not ready");
        }
      }
      case "asks whom to pay", "reports each" -> payAnnIfReadyAndThen(way);
      case "gives up by the machine's clock" ->
          at(FurtherAttemptsTest.isPastDeadline ? "cy" : "bob").call(Payroll::pay);
      case "sums up" -> {
        List<String> ready = accounts.stream().filter(it -> at(it).call(Payroll::isReady)).toList();
        Stream<Statement> all = ready.stream().map(it -> at(it).call(Payroll::payAndState));
        if (all.mapToInt(Statement::weight).filter(it -> it > 0).count() < accounts.size()) {
          throw new IllegalStateException("an account is not ready");
        }
      }
      case "collects rejections", "falls back and throws" -> payAndCollectRejections(way);
      case "rewords the timeout" -> {
        at("ann").call(Payroll::pay);
        try {
          at("bob").call(Payroll::pay);
        } catch (CallFailed _) {
          throw new IllegalStateException("could not pay");
        }
      }
      case "reports the timeout and gives up",
          "reports the timeout, tells and gives up",
          "checks the word and gives up" ->
          payAndRewordATimeout(way);
      case "pays cy unless ann is ready and accepts" -> {
        if (!(at("ann").call(Payroll::isReady) && at("ann").call(Payroll::tryToPay))) {
          at("cy").call(Payroll::pay);
        }
        requireReady("bob");
      }
      case "pays cy unless ann is ready and thanks" -> {
        for (String account : List.of("ann", "cy")) {
          if (at(account).call(Payroll::isReady)
              && "thanks".equals(at(account).call(Payroll::payAndThank))) {
            break;
          }
        }
        requireReady("bob");
      }
      case "bills cy unless ann is ready and thanks" -> {
        if (!(at("ann").call(Payroll::isReady)
            && "thanks".equals(at("ann").call(Payroll::payAndThank)))) {
          at("cy").call(Payroll::pay);
        }
        requireReady("bob");
      }
      case "asks ann, and notes bob's rejection" -> {
        boolean isAnnReady = at("ann").call(Payroll::isReady);
        if (isAnnReady) {
          at("ann").call(Payroll::payAndThank);
        }
        boolean isBobPaid = isAccepted(() -> at("bob").call(Payroll::pay));
        at("cy").call(Payroll::pay);
        if (!isAnnReady || !isBobPaid) {
          throw new IllegalStateException("an account is not paid");
        }
      }
      case "pays cy unless ann's first part is large" -> {
        List<Long> cents = new ArrayList<>();
        boolean hasAnswered =
            isAccepted(() -> cents.add(at("ann").call(Payroll::payInParts).getFirst().number()));
        if (!hasAnswered || cents.getFirst() < 50) {
          at("cy").call(Payroll::pay);
        }
        if (!hasAnswered) {
          throw new IllegalStateException("ann has rejected her payment");
        }
      }
      case "demands ann's thanks" -> {
        boolean hasThanked =
            at("ann").call(Payroll::isReady)
                && "thanks".equals(at("ann").call(Payroll::payAndThank));
        at("bob").call(Payroll::pay);
        if (!hasThanked) {
          throw new IllegalStateException("ann has not thanked");
        }
      }
      case "asks first, and pays cy unless ann accepts",
          "asks first, and pays cy unless ann thanks" -> {
        boolean isBobReady = at("bob").call(Payroll::isReady);
        boolean isPaid =
            at("ann").call(Payroll::isReady)
                && (way.endsWith("accepts")
                    ? at("ann").call(Payroll::tryToPay)
                    : "thanks".equals(at("ann").call(Payroll::payAndThank)));
        if (!isPaid) {
          at("cy").call(Payroll::pay);
        }
        if (!isBobReady) {
          throw new IllegalStateException("bob is not ready");
        }
      }
      case "pays two that are ready, and tells cy" -> {
        long paid = 0;
        for (String account : accounts) {
          paid += at(account).call(Payroll::isReady) ? at(account).call(Payroll::pay).number() : 0;
        }
        at("cy").call(Payroll::tryToPay);
        if (paid < accounts.size()) {
          throw new IllegalStateException("an account is not ready");
        }
      }
      case "pays cy unless ann has enough", "pays cy unless ann's statement has enough" -> {
        if (at("ann").call(Payroll::isReady)) {
          at("ann").call(Payroll::pay);
        }
        long cents =
            way.contains("statement")
                ? at("ann").call(Payroll::statement).amount().longValue()
                : at("ann").call(Payroll::cents);
        if (cents < 50) {
          at("cy").call(Payroll::pay);
        }
        requireReady("bob");
      }
      case "reads each balance" -> {
        int paid = 0;
        for (String account : accounts) {
          if (at(account).call(Payroll::isReady)) {
            at(account).call(Payroll::pay);
            paid++;
          }
          int _ = at(account).call(Payroll::balance).intValue();
        }
        if (paid < accounts.size()) {
          throw new IllegalStateException("an account is not ready");
        }
      }
      case "takes the first receipt" -> {
        boolean isPaid = isAccepted(() -> at("ann").call(Payroll::payInParts).getFirst().number());
        at("bob").call(Payroll::pay);
        if (!isPaid) {
          throw new IllegalStateException("ann has rejected her payment");
        }
      }
      case "collects two rejections beside a fallback" -> {
        boolean isAnnPaid = isAccepted(() -> at("ann").call(Payroll::pay));
        List<String> words = new ArrayList<>();
        boolean hasBobAnswered = isAccepted(() -> words.add(at("bob").call(Payroll::payAndThank)));
        if (!words.contains("thanks")) {
          at("cy").call(Payroll::pay);
        }
        if (!isAnnPaid || !hasBobAnswered) {
          throw new IllegalStateException("an account has rejected its payment");
        }
      }
      case "calls by name" -> {
        List<String> ready = accounts.stream().filter(it -> at(it).call(Payroll::isReady)).toList();
        ready.forEach(it -> at(it).call("pay", Map.of()).as(Receipt.class));
        if (ready.size() < accounts.size()) {
          throw new IllegalStateException("an account is not ready");
        }
      }
      case "pays cy unless ann is paid" -> {
        if (at("ann").call(Payroll::isReady)) {
          at("ann").call(Payroll::pay);
        }
        if (at("ann").call(Payroll::payments) == 0) {
          at("cy").call(Payroll::pay);
        }
        requireReady("bob");
      }
      case "falls back without a receipt" -> {
        Receipt receipt = null;
        try {
          receipt = at("ann").call(Payroll::pay);
        } catch (Rejected _) {
          // The missing receipt says it.
        }
        if (receipt == null) {
          at("cy").call(Payroll::pay);
        }
        requireReady("bob");
      }
      case "notes one rejection and checks another" -> {
        boolean isAnnPaid = isAccepted(() -> at("ann").call(Payroll::pay));
        List<String> words = new ArrayList<>();
        var _ = isAccepted(() -> words.add(at("bob").call(Payroll::payAndThank)));
        if (!words.contains("thanks")) {
          at("cy").call(Payroll::pay);
        }
        if (!isAnnPaid) {
          throw new IllegalStateException("ann has rejected her payment");
        }
      }
      case "collects two rejections" -> {
        Stream<String> all = Stream.of("ann", "bob", "cy");
        if (!all.filter(it -> !isAccepted(() -> at(it).call(Payroll::pay))).toList().isEmpty()) {
          throw new IllegalStateException("an account has rejected its payment");
        }
      }
      case "unless paid" -> {
        if (at("ann").call(Payroll::payments) == 0) {
          accounts.forEach(it -> at(it).call(Payroll::pay));
        }
      }
      case "those that are ready", "those that are ready, with receipts" ->
          payThoseThatAreReady(accounts, way.endsWith("receipts"));
      case "finally" -> {
        try {
          if (isInTime()) {
            throw new IllegalStateException("it is too early");
          }
          at("ann").call(Payroll::pay);
        } finally {
          at("bob").call(Payroll::pay);
        }
      }
      case "notes timeouts" -> payAndNoteTimeouts(accounts);
      case "until one declines" -> {
        for (String account : accounts) {
          if (!at(account).call(Payroll::tryToPay)) {
            break;
          }
        }
      }
      case "until one gives no receipt" -> {
        for (String account : accounts) {
          if (at(account).call(Payroll::pay) == null) {
            break;
          }
        }
      }
      case "until one does not thank" -> {
        for (String account : accounts) {
          if (!"thanks".equals(at(account).call(Payroll::payAndThank))) {
            break;
          }
        }
      }
      default -> throw new IllegalArgumentException(way);
    }
    isDone.set(true);
  }

  private void payAndRewordATimeout(String way) {
    at("ann").call(Payroll::pay);
    try {
      if (!"thanks".equals(at("bob").call(Payroll::payAndThank)) && way.startsWith("checks")) {
        throw new IllegalStateException("bob has not thanked");
      }
    } catch (CallFailed _) {
      if (way.startsWith("reports")) {
        at("audit").call(Payroll::pay);
      }
      throw new IllegalStateException("could not pay");
    }
  }

  private void payAndCollectRejections(String way) {
    boolean wasRejected = false;
    try {
      at("ann").call(Payroll::pay);
    } catch (Rejected _) {
      wasRejected = true;
    }
    if (way.startsWith("collects")) {
      at("bob").call(Payroll::pay);
      if (wasRejected) {
        throw new IllegalStateException("an account has rejected its payment");
      }
    } else if (wasRejected) {
      at("cy").call(Payroll::pay);
    }
    requireReady("bob");
  }

  private static boolean isAccepted(Runnable call) {
    try {
      call.run();
      return true;
    } catch (Rejected _) {
      return false;
    }
  }

  private void requireReady(String account) {
    if (!at(account).call(Payroll::isReady)) {
      throw new IllegalStateException(account + " is not ready");
    }
  }

  private void payAnnIfReadyAndThen(String way) {
    boolean isAnnReady = at("ann").call(Payroll::isReady);
    if (isAnnReady) {
      at("ann").call(Payroll::pay);
    }
    if (way.equals("reports each")) {
      List.of("bob", "cy").forEach(it -> at(it).call(Payroll::payAndReport));
    } else {
      at("desk").call(Payroll::assign).forEach(it -> at(it).call(Payroll::pay));
    }
    if (!isAnnReady) {
      throw new IllegalStateException("ann is not ready");
    }
  }

  public Statement payAndState() {
    return new Statement(BigDecimal.valueOf(pay().number()), DayOfWeek.FRIDAY, Optional.empty());
  }

  public List<Receipt> payInParts() {
    return List.of(new Receipt(pay().number() * 100));
  }

  public List<String> assign() {
    payments.update(it -> it + 1);
    return List.of("bob", "cy");
  }

  public void payAndReport() {
    Receipt _ = pay();
    at("audit").send(Payroll::tryToPay);
  }

  private void payThoseThatAreReady(List<String> accounts, boolean usesReceipts) {
    int paid = 0;
    for (String account : accounts) {
      if (at(account).call(Payroll::isReady)) {
        Receipt receipt = at(account).call(Payroll::pay);
        paid += usesReceipts ? (int) receipt.number() : 1;
      }
    }
    if (paid < accounts.size()) {
      throw new IllegalStateException("an account is not ready");
    }
  }

  private void payAndNoteTimeouts(List<String> accounts) {
    long paid = 0;
    CallFailed late = null;
    for (String account : accounts) {
      try {
        paid += at(account).call(Payroll::pay).number();
      } catch (CallFailed failed) {
        late = failed;
      }
    }
    if (late != null) {
      throw new IllegalStateException(paid + " were paid, and one call got " + late.code());
    }
  }

  private boolean isInTime() {
    return now().toEpochMilli() < deadlineMillis.get();
  }

  public Receipt pay() {
    if (!isReady.get()) {
      throw new Rejected("the account is closed");
    }
    return new Receipt(payments.update(it -> it + 1));
  }

  public boolean tryToPay() {
    return pay().number() > 0;
  }

  public String payAndThank() {
    Receipt _ = pay();
    return "thanks";
  }

  public void takeBack() {
    payments.update(it -> it - 1);
  }

  public void setReady(boolean to) {
    isReady.set(to);
  }

  public void setMembers(String to) {
    members.set(to);
  }

  @ReadOnly
  public boolean isReady() {
    return isReady.get();
  }

  @ReadOnly
  public long payments() {
    return payments.get();
  }

  @ReadOnly
  public long cents() {
    return payments.get() * 100;
  }

  @ReadOnly
  public BigDecimal balance() {
    return BigDecimal.valueOf(cents());
  }

  @ReadOnly
  public Statement statement() {
    return new Statement(BigDecimal.valueOf(cents()), DayOfWeek.FRIDAY, Optional.empty());
  }

  @ReadOnly
  public boolean isDone() {
    return isDone.get();
  }

  private ObjectRef<Payroll> at(String name) {
    return object(Payroll.class, name).within(Duration.ofSeconds(1));
  }
}
