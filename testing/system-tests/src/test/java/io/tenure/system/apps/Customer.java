package io.tenure.system.apps;

import io.tenure.api.Alarm;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.ReadOnly;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;

/** Has state of every kind, and notes all that happens to it. */
public final class Customer extends DurableObject {
  record Total(long total) {}

  record Charge() implements Effect {
    @Override
    public String run(Context context) {
      System.out.println("charging");
      return "charged";
    }
  }

  private final Cell<String> picture = cell("picture", "");
  private final DurableMap<String> issues = map("issues", String.class);
  private final DurableLog<String> diary = log("diary", String.class);

  public Customer() {
    sql().migrate(1, "CREATE TABLE payments (cents INTEGER)");
  }

  public void fill(int from, int count, String title) {
    for (int i = from; i < from + count; i++) {
      issues.put("issue " + i, title + " " + noise(i, 100));
    }
    picture.set(title + noise(from, 400_000));
  }

  public void pay(int cents) {
    System.out.println("paid " + cents);
    sql().execute("INSERT INTO payments VALUES (?)", cents);
    emit(cents);
  }

  public void setOff() {
    setAlarm("soon", now());
    object(Customer.class, name()).send(Customer::note, "message");
    startEffect(new Charge());
  }

  public void note(String text) {
    diary.append(text);
  }

  @ReadOnly
  public int brood() {
    return noise(0, 2_000_000).hashCode();
  }

  @ReadOnly
  public List<String> diary() {
    return diary.last(100);
  }

  @ReadOnly
  public String summary() {
    Total paid =
        sql()
            .queryFirst(Total.class, "SELECT coalesce(sum(cents), 0) AS total FROM payments")
            .orElseThrow();
    return "%d cents, %d issues, digest %d"
        .formatted(
            paid.total(),
            issues.size(),
            issues.first(100_000).hashCode() + picture.get().hashCode());
  }

  @Override
  protected void onAlarm(Alarm alarm) {
    note("alarm");
  }

  @Override
  protected void onEffect(EffectResult result) {
    note("effect");
  }

  private static String noise(int seed, int bytes) {
    byte[] noise = new byte[bytes];
    new Random(seed).nextBytes(noise);
    return HexFormat.of().formatHex(noise);
  }
}
