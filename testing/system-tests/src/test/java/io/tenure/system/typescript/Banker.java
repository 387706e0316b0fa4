package io.tenure.system.typescript;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.Rejected;
import java.util.Map;

/** A Java object that calls one in TypeScript. */
public final class Banker extends DurableObject {
  public Json pay(String to, long amount, boolean regrets) {
    Json balance = object("wallet", to).call("receive", Map.of("amount", amount));
    if (regrets) {
      throw new Rejected("on second thought, no");
    }
    return balance;
  }
}
