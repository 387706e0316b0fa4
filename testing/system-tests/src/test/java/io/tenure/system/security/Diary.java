package io.tenure.system.security;

import io.tenure.api.Caller;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.ReadOnly;

/** Says who is calling it. */
public final class Diary extends DurableObject {
  private final Cell<Long> entries = cell("entries", 0L);

  public String sign() {
    return whoAmI() + " " + entries.update(count -> count + 1);
  }

  public String signAnother(String other) {
    return object(Diary.class, other).call(Diary::sign);
  }

  public void complain(String text) {
    System.out.println(text);
    throw new IllegalStateException("it has had enough");
  }

  @ReadOnly
  public String whoAmI() {
    return caller().map(Caller::subject).orElse("nobody");
  }

  @ReadOnly
  public String team() {
    return caller().flatMap(caller -> caller.claim("team", String.class)).orElse("none");
  }
}
