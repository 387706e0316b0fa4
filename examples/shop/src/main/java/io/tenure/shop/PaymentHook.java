package io.tenure.shop;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.api.Cell;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.Undelivered;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Receives a payment provider's webhook, and passes each payment on to its order exactly once. */
public final class PaymentHook extends DurableObject {
  public record Payment(String id, String order, long cents) {
    public Payment {
      if (id == null || order == null || cents < 1) {
        throw new Rejected("a payment has an id, an order and cents");
      }
    }
  }

  private final Cell<Boolean> isOpen = cell("isOpen", false);
  private final DurableMap<Payment> received = map("received", Payment.class);
  private final DurableMap<Payment> toRefund = map("toRefund", Payment.class);

  /** Creates the object. Until then its public path answers 404. */
  public void open() {
    isOpen.set(true);
  }

  @Override
  @Public(paths = "/webhook")
  protected WebResponse onRequest(WebRequest request) {
    if (!request.method().equals("POST") || !request.path().equals("/webhook")) {
      return WebResponse.empty(404);
    }
    String expected = sign(config("webhook-secret"), request.body());
    String given = request.header("X-Signature").orElse("");
    // The time that this comparison takes does not show how much of a guess is right.
    if (!MessageDigest.isEqual(expected.getBytes(UTF_8), given.getBytes(UTF_8))) {
      return WebResponse.text(401, "the signature is wrong");
    }
    Payment payment = request.json(Payment.class);
    // A provider sends an event again if it has missed the answer.
    if (!received.containsKey(payment.id())) {
      received.put(payment.id(), payment);
      object(Order.class, payment.order()).send(Order::pay, payment);
    }
    return WebResponse.empty(204);
  }

  /** The order has refused the payment, for example because it had expired. */
  @Override
  protected void onUndelivered(Undelivered message) {
    Payment payment = message.argument("payment", Payment.class);
    toRefund.put(payment.id(), payment);
  }

  @ReadOnly
  public List<Payment> toRefund() {
    return List.copyOf(toRefund.first(100).values());
  }

  public void markRefunded(String id) {
    toRefund.remove(id);
  }

  static String sign(String secret, byte[] body) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
      return HexFormat.of().formatHex(mac.doFinal(body));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
