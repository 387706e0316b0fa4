import io.tenure.api.*;
import java.time.*;
import java.util.*;

/** The part of Types that passes random ids. It names no call, so that 0.3.0 can compile it. */
public final class Payers {
  public static final class Shop extends DurableObject {
    private final DurableLog<String> lines = log("lines", String.class);
    private final Cell<Long> number = cell("number", 0L);

    private ObjectRef<Shop> peer(String role) { return object(Shop.class, name().split("-")[0] + "-" + role); }
    @ReadOnly public List<String> lines() { return lines.last(1000); }
    public int note(String line) { lines.append(line); return lines().size(); }
    public void work(long millis) throws InterruptedException { number.set(1L); Thread.sleep(millis); }
    /** Times out while the books are busy. */
    private void book() { peer("books").within(Duration.ofSeconds(1)).call(Shop::work, 0L); }
    public String buy() { String id = pay(); book(); return id; }

    public String pay() { String id = randomId(); peer("card").independently().call(Shop::note, id); return id; }
    @ReadOnly public String id() { return randomId(); }
    public void payBy(String way) {
      switch (way) {
        case "root" -> pay();
        case "callee" -> peer("clerk").call(Shop::pay);
        case "read" -> peer("card").independently().call(Shop::note, peer("clerk").call(Shop::id));
        case "freeread" -> peer("card").independently().call(Shop::note, peer("clerk").independently().call(Shop::id));
        default -> peer("clerk").independently().call(Shop::payBy, "root");
      }
      book();
    }
  }
}
