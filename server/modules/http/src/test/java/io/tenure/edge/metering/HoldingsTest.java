package io.tenure.edge.metering;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.tenure.flow.ByteBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HoldingsTest {
  private final List<String> shed = new ArrayList<>();
  private long nowNanos;
  private final ByteBudget budget = new ByteBudget(20_000, 100_000, 150_000);
  private final Holdings holdings = new Holdings(budget, () -> nowNanos);

  @Test
  void allAreBrisk_theOneThatGrewGoes() {
    holdings.hold(named("first"), 90_000);
    holdings.hold(named("second"), 20_000);

    assertThat(shed).containsExactly("second");
    assertThat(holdings.bytes()).isEqualTo(90_000);
  }

  @Test
  void oneTrickles_itGoesHoweverLatelyItSent() {
    Holdings.Holder trickler = named("trickler");
    holdings.hold(trickler, 90_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(trickler, 90_001);
    holdings.hold(named("brisk"), 20_000);

    assertThat(shed).containsExactly("trickler");
  }

  @Test
  void twoLargeJobsTakeTheirTime_theFirstIsLeftToFinishAndThenTheNext() {
    Holdings.Holder first = onSchedule("first");
    holdings.hold(first, 60_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(onSchedule("second"), 60_000);
    holdings.release(first);
    holdings.hold(onSchedule("second again"), 60_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(onSchedule("third"), 60_000);

    assertThat(shed).containsExactly("second", "third");
  }

  @Test
  void theSparedJobsConnectionHasUnsentBytes_itIsSparedToo() {
    Holdings.Holder job = onSchedule("job");
    var connection = new Holding(holdings);
    connection.serve(job.job());
    holdings.hold(connection, 10_000);
    holdings.hold(job, 80_000);
    nowNanos += SECONDS.toNanos(3);

    assertThat(holdings.makeRoomFor(60_000)).isFalse();
    assertThat(holdings.bytes()).isEqualTo(90_000);
  }

  @Test
  void aLargeUploadIsArriving_itsConnectionIsSparedWhileItKeepsPace() {
    var connection = new Holding(holdings);
    var channel = new EmbeddedChannel(connection);
    connection.serve(connection::isReceivingSteadily);
    connection.gatherFragment(1);
    connection.report();
    connection.gatherFragment(1 << 20);

    nowNanos += SECONDS.toNanos(7);
    assertThat(holdings.spares(connection)).isTrue();
    nowNanos += SECONDS.toNanos(2);
    assertThat(holdings.spares(connection)).isFalse();
    channel.finishAndReleaseAll();
  }

  @Test
  void theSparedJobGrows_otherLargeJobsGiveWay_butNoRequestDoes() {
    Holdings.Holder first = onSchedule("first");
    holdings.hold(first, 30_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(onSchedule("second"), 20_000);
    holdings.hold(onSchedule("third"), 20_000);
    holdings.hold(named("request"), 20_000);

    holdings.hold(first, 50_000);
    assertThat(shed).containsExactly("third");
    holdings.hold(first, 90_000);
    assertThat(shed).containsExactly("third", "second", "first");
  }

  @Test
  void theSparedJobHasMoreToSend_anotherGivesWay() {
    Holdings.Holder first = onSchedule("first");
    var connection = new Holding(holdings);
    connection.serve(first.job());
    holdings.hold(first, 45_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(onSchedule("second"), 45_000);

    assertThat(connection.hasRoomToSend(40_000)).isTrue();
    assertThat(shed).containsExactly("second");
  }

  @Test
  void aJobIsAlwaysOnSchedule_itIsSparedOnlyForFiveMinutes() {
    Holdings.Holder endless = onSchedule("endless");
    holdings.hold(endless, 60_000);
    assertThat(holdings.spares(endless)).isTrue();
    nowNanos += SECONDS.toNanos(300);

    holdings.hold(onSchedule("next"), 60_000);

    assertThat(shed).containsExactly("endless");
  }

  @Test
  void severalLargeJobsKeepAllTheRoom_onlyTheFirstIsSpared() {
    holdings.hold(onSchedule("first"), 50_000);
    holdings.hold(onSchedule("second"), 50_000);
    nowNanos += SECONDS.toNanos(3);
    holdings.hold(named("brisk"), 20_000);

    assertThat(shed).containsExactly("second");
  }

  @Test
  void smallRequestTipsTheScale_itStays() {
    holdings.hold(named("large"), 100_000);
    holdings.hold(named("small"), 500);

    assertThat(shed).isEmpty();
  }

  @Test
  void anotherLoopHoldsMuch_thisOneHasLessRoom() {
    var shared = new ByteBudget(200_000, 1_000_000, 1_500_000);
    new Holdings(shared, () -> nowNanos).hold(named("elsewhere"), 1_000_000);
    var here = new Holdings(shared, () -> nowNanos);
    here.hold(named("first"), 400_000);
    here.hold(named("second"), 400_000);

    assertThat(shed).containsExactly("second");
  }

  @Test
  void manyConnectionsSendOneValue_itIsCountedOnceAndAnotherFindsNoRoom() {
    ByteString value = ByteString.copyFrom(new byte[90_000]);
    List<ByteBuf> borrowed =
        Stream.generate(() -> holdings.borrow(value, ByteBufAllocator.DEFAULT))
            .limit(1000)
            .toList();

    assertThat(holdings.bytes()).isEqualTo(90_000);
    assertThat(holdings.borrow(ByteString.copyFrom(new byte[90_000]), ByteBufAllocator.DEFAULT))
        .isNull();

    for (ByteBuf buffer : borrowed) {
      buffer.release();
      holdings.giveBack(value);
    }
    assertThat(holdings.bytes()).isZero();
    assertThat(borrowed.getFirst().refCnt()).isZero();
  }

  private Holdings.Holder named(String name) {
    return () -> shed.add(name);
  }

  private Holdings.Holder onSchedule(String name) {
    return new Holdings.Holder() {
      private final Holdings.Job job = () -> holdings.bytesOf(this) > 0;

      @Override
      public void shed() {
        shed.add(name);
      }

      @Override
      public Holdings.Job job() {
        return job;
      }
    };
  }
}
