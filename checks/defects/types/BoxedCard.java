import io.tenure.api.*;
import java.util.*;

/** An alarm that pays with card "a", or else by an invoice to "f". The card's answer comes in a container. A plan is "test reason". */
public final class BoxedCard extends DurableObject {
  /** For messages only. */
  private static final Map<String, String> lastFailures = new java.util.concurrent.ConcurrentHashMap<>();

  private final Cell<Boolean> isClosed = cell("isClosed", false);
  private final Cell<Long> count = cell("count", 0L);

  public void begin(String plan) { setAlarm(plan, now()); }

  private ObjectRef<BoxedCard> at(String suffix) { return object(BoxedCard.class, name() + "-" + suffix); }

  @Override
  protected void onAlarm(Alarm alarm) {
    String[] words = alarm.name().split("_");
    boolean isPaid = false, hasFailed = words[1].equals("unready") && !at("a").call(BoxedCard::isReady);
    try {
      isPaid = !hasFailed && payByCard(words[0]);
    } catch (Rejected _) {
      hasFailed = true;
    }
    if (!isPaid) at("f").call(BoxedCard::invoice);
    if (hasFailed) {
      lastFailures.put(name(), "the card has failed");
      throw new IllegalStateException("the card has failed");
    }
    count.update(n -> n + 1);
  }

  private boolean payByCard(String test) {
    return switch (test) {
      case "list" -> at("a").call(BoxedCard::payAsList).getFirst().equals("paid");
      case "optional" -> at("a").call(BoxedCard::payAsOptional).orElseThrow() >= 50;
      case "word" -> at("a").call(BoxedCard::pay).equals("paid");
      default -> at("a").call(BoxedCard::payAsList) != null || true;
    };
  }

  public String pay() {
    if (isClosed.get()) throw new Rejected("declined", "not now");
    count.update(n -> n + 1);
    return "paid";
  }

  public void invoice() { pay(); }

  public List<String> payAsList() { return List.of(pay()); }

  public Optional<Long> payAsOptional() { return Optional.of(pay()).map(_ -> 50L); }

  public void close(boolean is) { isClosed.set(is); }

  @ReadOnly
  public boolean isReady() { return !isClosed.get(); }

  @ReadOnly
  public long count() { return count.get(); }

  @ReadOnly
  public String lastFailure() { return lastFailures.getOrDefault(name(), ""); }
}
