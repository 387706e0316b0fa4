import io.tenure.api.*;
import java.util.*;

/** A firm has its cashier pay each of a set of people, by an independent call of the bank. */
public final class Payroll extends DurableObject {
  private final DurableLog<String> lines = log("lines", String.class);

  private ObjectRef<Payroll> part(String role) {
    return object(Payroll.class, name().split("-")[0] + "-" + role);
  }

  public void payAll(List<String> people) {
    for (String person : Set.copyOf(people)) {
      part("cashier").call(Payroll::pay, person);
    }
    part("printer").call(Payroll::print);
  }

  public void pay(String person) {
    part("bank").independently().call(Payroll::record, person);
  }

  public void print() throws InterruptedException {
    Thread.sleep(2000);
  }

  public void record(String line) {
    lines.append(line);
  }

  @ReadOnly
  public List<String> lines() {
    return lines.last(1000);
  }
}
