package io.tenure.runtime;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.TypeOf;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;

/**
 * The object whose state is in {@code state-of-0476bc1.txt}: that version of the server ran {@link
 * #write}. Change neither this class's types nor that file.
 */
@SuppressWarnings("JavaUtilDate")
public final class EarlyRelease extends DurableObject {
  public enum Tier {
    FREE,
    GOLD
  }

  public record Order(
      @JsonProperty("customer") String who,
      long cents,
      float weight,
      double ratio,
      Tier tier,
      Optional<String> note,
      Set<UUID> items,
      Map<Integer, BigDecimal> prices,
      Instant placed,
      Duration delay,
      Date due,
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate day,
      OffsetDateTime local,
      Json extra) {
    public boolean isFree() {
      return cents == 0;
    }
  }

  /** Its JSON has other names than its fields, and a property that is only computed. */
  public static final class Account {
    private long mBalance;
    private final List<String> owners = new ArrayList<>();

    public long getBalance() {
      return mBalance;
    }

    public void setBalance(long balance) {
      mBalance = balance;
    }

    public List<String> getOwners() {
      return owners;
    }

    public boolean isOverdrawn() {
      return mBalance < 0;
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "kind")
  @JsonSubTypes(@JsonSubTypes.Type(value = Circle.class, name = "circle"))
  public sealed interface Shape {}

  public record Circle(double radius) implements Shape {}

  static List<Object> seen;

  private final Cell<Long> total = cell("total", 0L);
  private final Cell<String> cleared = cell("cleared", "initial");
  private final Cell<byte[]> bytes = cell("bytes", byte[].class);
  private final Cell<Order> order = cell("order", Order.class);
  private final Cell<Account> account = cell("account", Account.class);
  private final Cell<Map<String, Object>> details = cell("details", new TypeOf<>() {}, Map.of());
  private final DurableMap<Json> shapes = map("shapes", Json.class);
  private final DurableLog<Shape> history = log("history", Shape.class);

  static List<Object> written() {
    var account = new Account();
    account.setBalance(-5);
    account.getOwners().add("ada");
    var order =
        new Order(
            "é😀",
            Long.MIN_VALUE,
            0.1f,
            Double.NaN,
            Tier.GOLD,
            Optional.empty(),
            Set.of(new UUID(1, 2)),
            Map.of(7, new BigDecimal("1.10")),
            Instant.ofEpochSecond(1, 2),
            Duration.ofMillis(1500),
            new Date(1_800_000_000_123L),
            LocalDate.of(2027, 1, 2),
            OffsetDateTime.parse("2027-03-01T20:00-05:00"),
            Json.parse("[1.50]"));
    return Arrays.asList(
        -7L,
        null,
        new byte[] {-1, 0},
        order,
        account,
        Map.of("all", List.of(1, 5_000_000_000L, 0.5, new BigDecimal("12345678901234567.10"))),
        Json.parse("{\"a\":1e999}"),
        new Circle(2));
  }

  @SuppressWarnings("unchecked")
  public void write() {
    List<Object> values = written();
    total.set((Long) values.get(0));
    cleared.set((String) values.get(1));
    bytes.set((byte[]) values.get(2));
    order.set((Order) values.get(3));
    account.set((Account) values.get(4));
    details.set((Map<String, Object>) values.get(5));
    shapes.put("k", (Json) values.get(6));
    history.append((Shape) values.get(7));
  }

  public void read() {
    seen =
        Arrays.asList(
            total.get(),
            cleared.get(),
            bytes.get(),
            order.get(),
            account.get(),
            details.get(),
            shapes.get("k"),
            history.last(1).getFirst());
  }

  public void rewrite() {
    List.of(total, cleared, bytes, order, account, details).forEach(cell -> cell.update(it -> it));
    shapes.put("k", shapes.get("k"));
    history.append(history.get(0));
  }
}
