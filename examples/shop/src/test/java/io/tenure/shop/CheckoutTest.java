package io.tenure.shop;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.junit.TenureExtension;
import io.tenure.junit.TestObject;
import io.tenure.shop.Order.Status;
import io.tenure.shop.PaymentHook.Payment;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CheckoutTest {
  private static final String SECRET = "s3cret";

  @RegisterExtension
  final TenureExtension tenure = new TenureExtension().config("webhook-secret", SECRET);

  private final TestObject<Product> cup = tenure.object(Product.class, "cup");
  private final TestObject<Product> tea = tenure.object(Product.class, "tea");
  private final TestObject<Order> order = tenure.object(Order.class, "ann-1");
  private final TestObject<PaymentHook> hook = tenure.object(PaymentHook.class, "main");

  @BeforeEach
  void openShop() {
    cup.call(Product::restock, 5, 300L);
    tea.call(Product::restock, 1, 450L);
    hook.call(PaymentHook::open);
  }

  @Test
  void oneProductIsSoldOut_noneIsReserved() {
    assertThrows(Rejected.class, () -> order.call(Order::checkOut, Map.of("cup", 2, "tea", 2)));

    assertEquals(5, cup.call(Product::inStock));
    assertEquals(Status.NEW, order.call(Order::status));
  }

  @Test
  void theProviderReportsAPaymentTwice_theOrderIsPaidOnce() {
    assertEquals(1050, order.call(Order::checkOut, Map.of("cup", 2, "tea", 1)));

    assertEquals(204, reportPayment(1050, SECRET));
    hook.crashOwner();
    assertEquals(204, reportPayment(1050, SECRET));
    tenure.advance(Order.TIME_TO_PAY);

    assertEquals(List.of(Status.RESERVED, Status.PAID), order.events(Status.class));
    assertEquals(3, cup.call(Product::inStock));
    assertEquals(List.of(), hook.call(PaymentHook::toRefund));
  }

  @Test
  void theSignatureIsWrong_theOrderStaysUnpaid() {
    order.call(Order::checkOut, Map.of("cup", 1));

    assertEquals(401, reportPayment(300, "guess"));
    tenure.settle();

    assertEquals(Status.RESERVED, order.call(Order::status));
  }

  @Test
  void aPaymentHasNoAmount_itIsRejected() {
    assertThrows(Rejected.class, () -> reportPayment(0, SECRET));
  }

  @Test
  void thePaymentIsLate_theStockIsBackAndARefundIsDue() {
    order.call(Order::checkOut, Map.of("cup", 1));
    tenure.advance(Order.TIME_TO_PAY);

    assertEquals(204, reportPayment(300, SECRET));
    tenure.settle();

    assertEquals(5, cup.call(Product::inStock));
    assertEquals(List.of(new Payment("p1", "ann-1", 300)), hook.call(PaymentHook::toRefund));
  }

  private int reportPayment(long cents, String secret) {
    String body = "{\"id\": \"p1\", \"order\": \"ann-1\", \"cents\": " + cents + "}";
    WebRequest request = WebRequest.of("POST", "/webhook").withBody(body);
    String signature = PaymentHook.sign(secret, request.body());
    return hook.requestWithoutToken(request.withHeader("X-Signature", signature)).status();
  }
}
