package io.tenure.junit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Effect;
import io.tenure.api.EffectResult;
import io.tenure.api.Failure;
import io.tenure.api.Internal;
import io.tenure.api.Public;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import io.tenure.api.WebRequest;
import io.tenure.api.WebResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A shop with a webhook, an internal method, random ids and an effect that can be cancelled. */
class ShopTest {
  @RegisterExtension final TenureExtension tenure = new TenureExtension();

  public static class Order extends DurableObject {
    private final Cell<String> status = cell("status", "");

    record Payment(long cents) {}

    record Ship() implements Effect {
      @Override
      public Object run(Context context) throws InterruptedException {
        context.emit("shipped");
        return null;
      }
    }

    public String place() {
      status.set("placed");
      String id = randomId();
      object(Order.class, "copy").call(Order::mark, id);
      return id;
    }

    @Internal
    public void mark(String text) {
      status.set(text + " by " + callingObject().orElseThrow().name());
    }

    public String ship() {
      return startEffect(new Ship());
    }

    public boolean cancel(String key) {
      return cancelEffect(key);
    }

    @Override
    protected void onEffect(EffectResult result) {
      status.set(result.failure().map(Failure::code).orElse("shipped"));
    }

    @ReadOnly
    public String status() {
      return status.get();
    }

    @Override
    @Public(paths = "/paid")
    protected WebResponse onRequest(WebRequest request) {
      if (request.path().equals("/paid")) {
        status.set("paid " + request.json(Payment.class).cents());
      }
      return WebResponse.text(202, status.get()).withHeader("X-Order", name());
    }
  }

  public static final class RushOrder extends Order {
    @Override
    public void mark(String text) {}

    @Override
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.redirect("/a b\r\né");
    }
  }

  public static final class Misplaced extends DurableObject {
    @Public
    public void open() {}
  }

  public static final class Misspelt extends DurableObject {
    @Override
    @Public(paths = "paid*")
    protected WebResponse onRequest(WebRequest request) {
      return WebResponse.empty(204);
    }
  }

  @Test
  void randomIdIsPassedToACall_everyRunHasTheSame() {
    String id = order("x").call(Order::place);

    assertThat(order("copy").call(Order::status)).isEqualTo(id + " by x");
    assertThat(order("x").call(Order::place)).isNotEqualTo(id);
  }

  @Test
  void methodIsInternal_aTestCallsItOnlyAsAnotherObject() {
    TestObject<Order> order = order("x");

    assertThatThrownBy(() -> order.call(Order::mark, "paid")).hasMessageContaining("@Internal");
    order.callFrom("till", "north", () -> order.call(Order::mark, "paid"));

    assertThat(order.call(Order::status)).isEqualTo("paid by north");
  }

  @Test
  void strangerSendsARequest_itIsTreatedAsOnACluster() {
    TestObject<Order> order = order("x");
    WebRequest paid = WebRequest.of("POST", "/paid").withBody("\uFEFF{\"cents\": 5, \"more\": []}");
    assertThat(order.requestWithoutToken(paid).status()).isEqualTo(404);
    order.call(Order::place);

    WebResponse response = order.crashOwnerDuring(() -> order.requestWithoutToken(paid));

    assertThat(response.status()).isEqualTo(202);
    assertThat(response.header("x-order")).contains("x");
    assertThat(order.requestWithoutToken(WebRequest.of("GET", "/")).status()).isEqualTo(401);
    assertThat(order.request(WebRequest.of("GET", "/")).bodyText()).isEqualTo("paid 5");
    assertThatThrownBy(() -> order.request(paid.withBody("cents=5"))).isInstanceOf(Rejected.class);
    assertThatThrownBy(() -> order.request(WebRequest.of("GET", "/paid").withBody(paid.body())))
        .hasMessageContaining("may not write");
  }

  @Test
  void subclassOverridesWithoutTheAnnotations_nothingIsOpenedByThat() {
    TestObject<RushOrder> order = tenure.object(RushOrder.class, "x");

    assertThatThrownBy(() -> order.call(RushOrder::mark, "paid")).hasMessageContaining("@Internal");
    assertThat(order.requestWithoutToken(WebRequest.of("POST", "/paid")).status()).isEqualTo(401);
    assertThat(order.request(WebRequest.of("GET", "/")).header("Location"))
        .contains("/a%20b%0D%0A%C3%A9");
  }

  @Test
  void publicIsMisused_theClassIsRefused() {
    assertThatThrownBy(() -> tenure.object(Misplaced.class, "x"))
        .hasMessageContaining("only onRequest");
    assertThatThrownBy(() -> new TenureExtension().object(Misspelt.class, "x"))
        .hasMessageContaining("paid*");
  }

  @Test
  void effectIsCancelledBeforeTheTestSettles_itDoesNotRun_evenUnderTheNextOwner() {
    TestObject<Order> order = order("x");

    assertThat(order.call(Order::cancel, order.call(Order::ship))).isTrue();
    order.crashOwner();
    tenure.settle();

    assertThat(order.call(Order::status)).isEqualTo("cancelled");
    assertThat(order.events(String.class)).isEmpty();
  }

  private TestObject<Order> order(String name) {
    return tenure.object(Order.class, name);
  }
}
