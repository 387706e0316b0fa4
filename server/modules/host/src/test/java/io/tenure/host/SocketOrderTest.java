package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.tenure.api.Cell;
import io.tenure.api.DurableObject;
import io.tenure.api.Presence;
import io.tenure.host.lease.IdleRelease;
import io.tenure.loop.ManualLoop;
import io.tenure.runtime.Application;
import io.tenure.runtime.Turns;
import io.tenure.wire.Call;
import io.tenure.wire.Order;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import io.tenure.wire.Subscribe;
import io.tenure.wire.Unsubscribe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketOrderTest {
  private static final long SUBSCRIPTION = 100;
  private static final String VIEWER = "0123456789abcdef";

  public static final class Hall extends DurableObject {
    private final Cell<Long> count = cell("count", 0L);

    public long add() {
      return count.update(n -> n + 1);
    }

    @Override
    protected void onPresence(Presence change) {}
  }

  private final ManualLoop loop = new ManualLoop();
  private final List<Reply> replies = new ArrayList<>();
  private final StubbedHost host =
      new StubbedHost(
          loop,
          Turns.unwatchedOn(loop),
          IdleRelease.after(Duration.ofHours(1)),
          1L << 30,
          replies::add);

  @Test
  void aCallsArrivalMakesTheObjectDropEarlierCallsOfItsSocket_itDoesNotRunEither() {
    host.types = Application.of(Hall.class)::type;
    host.take(call(SUBSCRIPTION).setSubscribe(Subscribe.getDefaultInstance()).build());
    loop.runFor(1010);
    assertThat(replies.removeFirst().getSubscribed()).isTrue();
    host.take(report().addJoined(VIEWER).build());
    loop.runFor(2);

    host.isHeapNearlyFull = true;
    add(1, /* timeLeftMillis= */ 2);
    add(2, /* timeLeftMillis= */ 9000);
    // So soon after the join, the object hears of this only when the next call arrives.
    host.take(report().addLeft(VIEWER).build());
    loop.runFor(5);
    assertThat(replies).isEmpty();
    host.isHeapNearlyFull = false;
    add(3, /* timeLeftMillis= */ 9000);
    loop.runFor(1000);

    assertThat(replies)
        .map(Reply::getStatus)
        .containsExactly(Status.EXPIRED, Status.NOT_HERE, Status.NOT_HERE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSubscriptionEndsBetweenTwoCallsOfOneDelivery_onlyTheFirstRuns(boolean losesLink) {
    host.types = Application.of(Hall.class)::type;
    host.take(call(SUBSCRIPTION).setSubscribe(Subscribe.getDefaultInstance()).build());
    loop.runFor(2000);
    replies.clear();

    if (losesLink) {
      host.takeAroundLostLink(addition(1, 9000), addition(2, 9000));
    } else {
      var end = Unsubscribe.newBuilder().setSubscription(SUBSCRIPTION).build();
      host.takeBunch(List.of(addition(1, 9000), end, addition(2, 9000)));
    }
    loop.runFor(1000);

    assertThat(replies)
        .extracting(Reply::getId, Reply::getStatus)
        .containsExactlyInAnyOrder(tuple(1L, Status.OK), tuple(2L, Status.NOT_HERE));
  }

  private void add(long number, int timeLeftMillis) {
    host.take(addition(number, timeLeftMillis));
  }

  private static Call addition(long number, int timeLeftMillis) {
    return call(number)
        .setMethod("add")
        .setArguments(ByteString.copyFromUtf8("{}"))
        .setOrder(Order.newBuilder().setSubscription(SUBSCRIPTION).setNumber(number))
        .setTimeLeftMillis(timeLeftMillis)
        .build();
  }

  private static Call.Builder call(long id) {
    return Call.newBuilder().setId(id).setObject("hall/x").setShard(StubbedHost.SHARD);
  }

  private static PresenceReport.Builder report() {
    return PresenceReport.newBuilder().setSubscription(SUBSCRIPTION);
  }
}
