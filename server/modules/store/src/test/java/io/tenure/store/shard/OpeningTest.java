package io.tenure.store.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.wire.Answer;
import io.tenure.wire.Formats;
import io.tenure.wire.OpenTenancy;
import io.tenure.wire.Question;
import io.tenure.wire.Shares;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A host asks for all shares together with its tenancy. */
class OpeningTest {
  private static final ByteString ALL = Shares.encode(Shares.all());

  private final LoneShard shard = new LoneShard(Duration.ofHours(1));

  OpeningTest() {
    shard.format = Formats.SIXTH;
  }

  @Test
  void sharesAreVacant_onlyTheFirstTenancyGetsThem() {
    assertThat(open(1).getOpening().getShares()).isEqualTo(ALL);
    assertThat(open(2).getOpening().getShares().size()).isZero();
  }

  @Test
  void answerIsLostWithTheLead_theRepeatGetsTheSameTenancy() {
    long first = open(1).getTenancy();
    shard.loseAndRegainLeadership();

    Answer repeated = open(1);

    assertThat(repeated.getTenancy()).isEqualTo(first);
    assertThat(repeated.getOpening().getShares()).isEqualTo(ALL);
  }

  @Test
  void tenancyHasRunOut_theRepeatGetsANewOne() {
    long first = open(1).getTenancy();
    shard.pass(Duration.ofSeconds(2));

    assertThat(open(1).getTenancy()).isGreaterThan(first);
  }

  /** A replica of the release before would not give them. */
  @Test
  void entryHasAnEarlierFormat_theSharesStayVacant() {
    shard.format = Formats.OLDEST_SERVED;
    assertThat(open(1).hasOpening()).isFalse();

    shard.format = Formats.SIXTH;
    assertThat(open(2).getOpening().getShares()).isEqualTo(ALL);
  }

  private Answer open(long question) {
    return shard.ask(
        Question.newBuilder()
            .setId(question)
            .setFirstShares(ALL)
            .setOpenTenancy(OpenTenancy.newBuilder().setLengthMillis(1500)));
  }
}
