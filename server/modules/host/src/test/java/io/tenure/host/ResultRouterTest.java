package io.tenure.host;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Question;
import io.tenure.wire.Receiver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResultRouterTest {
  private final List<Integer> woken = new ArrayList<>();
  private final ResultRouter router = new ResultRouter(3);
  private final HostDispatcher dispatcher =
      new HostDispatcher(
          IntStream.range(0, 3).<Receiver>mapToObj(loop -> (_, _) -> woken.add(loop)).toList(),
          router);

  @Test
  void twoShardsUseOneTenancyNumber_eachResultWakesOnlyItsOwnLoop() {
    send(1, /* shard= */ 8, /* tenancy= */ 5);
    send(2, /* shard= */ 9, /* tenancy= */ 5);

    assertThat(wokenBy(8, 5)).containsExactly(1);
    assertThat(wokenBy(9, 5)).containsExactly(2);
  }

  @Test
  void aResultOfAnEarlierTenancy_goesToAll() {
    send(1, /* shard= */ 8, /* tenancy= */ 5);
    send(1, /* shard= */ 8, /* tenancy= */ 6);

    assertThat(wokenBy(8, 5)).containsExactly(0, 1, 2);
  }

  @Test
  void anAnswer_wakesOnlyTheLoopThatAsked() {
    ask(0, 100);
    ask(2, 500);
    ask(2, 501);
    ask(2, 500);

    assertThat(wokenByAnswer(100)).containsExactly(0);
    assertThat(wokenByAnswer(501)).containsExactly(2);
  }

  @Test
  void twoLoopsMayHaveAsked_bothGetTheAnswer() {
    ask(0, 100);
    ask(0, 102);
    ask(1, 101);

    assertThat(wokenByAnswer(101)).contains(0, 1);
  }

  private void ask(int loop, long id) {
    router
        .watch(loop, (_, _) -> {})
        .send(Address.replica("leader", 8), Question.newBuilder().setId(id).build());
  }

  private List<Integer> wokenByAnswer(long id) {
    woken.clear();
    dispatcher.receive(Address.replica("leader", 8), Answer.newBuilder().setId(id).build());
    return woken;
  }

  private void send(int loop, int shard, long tenancy) {
    router
        .watch(loop, (_, _) -> {})
        .send(Address.replica("old-leader", shard), Batch.newBuilder().setTenancy(tenancy).build());
  }

  private List<Integer> wokenBy(int shard, long tenancy) {
    woken.clear();
    dispatcher.receive(
        Address.replica("leader", shard),
        BatchResult.newBuilder().setShard(shard).setTenancy(tenancy).build());
    return woken;
  }
}
