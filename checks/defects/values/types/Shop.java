import io.tenure.api.*;

/** The scripts make its second release by replacing the marked places. */
public final class Shop extends DurableObject {
  /** An ordinary immutable class, with a public constructor and no equals. */
  public static final class Fee {
    static final Fee STANDARD = new Fee(/*fee*/ 500);
    final long cents;
    public Fee(long cents) { this.cents = cents; }
  }

  public static final class Money {
    static final Money SHIPPING = new Money(/*fee*/ 500);
    final long cents;
    public Money(long cents) { this.cents = cents; }
    @Override public boolean equals(Object other) { return other instanceof Money money && money.cents == cents; }
    @Override public int hashCode() { return Long.hashCode(cents); }
  }

  public record Item(String sku /*member*/) {}
  public record Order(Item item, Money shipping) {}

  public static final class Role {
    final String label;
    private Role(String label) { this.label = label; }
  }

  static final class Roles {
    static final Role GUEST = new Role("guest");
    static final Role EDITOR = new Role("editor");
  }

  static final Role DEFAULT_ROLE = /*default*/ Roles.GUEST;

  private final Cell<Fee> paid = cell("paid", Fee.class);
  private final Cell<Order> order = cell("order", Order.class);
  private final Cell<Role> role = cell("role", Role.class);

  public void fill() {
    paid.set(Fee.STANDARD);
    order.set(new Order(new Item("pen" /*argument*/), Money.SHIPPING));
    role.set(Roles.GUEST);
  }

  @ReadOnly public long paid() { return paid.get().cents; }
  @ReadOnly public long shipping() { return order.get().shipping().cents; }
  @ReadOnly public String role() { return role.get().label; }
}
