package io.tenure.system.backup;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import java.util.List;

/** Its first version counted euros, and had no migrations. */
public final class Till extends DurableObject {
  public record Money(String owner, long amount) {}

  private final DurableMap<Money> sums =
      map("sums", Money.class)
          .migrate(1, Money.class, old -> new Money(old.owner(), old.amount() * 100));

  private final DurableMap<Json> slips =
      map("slips", Json.class).migrate(1, Json.class, old -> Json.parse("[" + old + "]"));

  private final Cell<Json> paper = cell("paper", Json.class);

  public void fill(long seed) {
    sums.put("first", new Money("ann", seed));
    paper.set(Json.parse("{\"$\":\"Date\",\"v\":5}"));
  }

  public void addSlip() {
    slips.put("first", Json.parse("7"));
  }

  @ReadOnly
  public String get() {
    return List.of(sums.first(9), slips.first(9), String.valueOf(paper.get())).toString();
  }

  /** These rows go out without being decoded, if they are stored as usual. */
  @ReadOnly
  public List<Object> rows() {
    return List.of(sums.first(9), slips.first(9));
  }
}
