package io.tenure.host.object;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tenure.cluster.Context;
import io.tenure.cluster.GroupClient;
import io.tenure.cluster.Layout;
import io.tenure.host.code.CodeSource;
import io.tenure.host.code.CodeVersion;
import io.tenure.loop.ManualLoop;
import io.tenure.wire.Address;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.Envelope;
import io.tenure.wire.Group;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Hosts whose readings of the registry never end, as when its shard is down. */
class DeploymentFenceTest {
  private static final int SHARD = 2;

  private record WithoutRegistry(CodeVersion present) implements CodeSource {
    @Override
    public void catchUp(Runnable then) {}
  }

  private record WithRegistry(CodeVersion present) implements CodeSource {
    @Override
    public void catchUp(Runnable then) {
      then.run();
    }
  }

  private final ManualLoop loop = new ManualLoop();
  private final List<Message> sent = new ArrayList<>();
  private Layout layout = oneShard();

  @Test
  void newCodeSendsAMessage_aHostWithEarlierCodeDoesNotTakeIt() {
    ObjectOrigin.Builder sender =
        ObjectOrigin.newBuilder().setEnvelope(Envelope.getDefaultInstance());
    Call message = Call.newBuilder().setMethod("addedMethod").setOrigin(sender).build();
    List<Call> routed = new ArrayList<>();

    fenceAt(2).stamping((call, _, _) -> routed.add(call)).route(message, () -> true, _ -> {});

    assertThat(fenceAt(1).comesTooEarly(routed.getFirst())).isTrue();
    assertThat(fenceAt(2).comesTooEarly(routed.getFirst())).isFalse();
  }

  @Test
  void shardIsNew_itIsNotMarkedWithoutTheRegistry() {
    DeploymentFence fence = fenceAt(0);
    for (int i = 0; i < 2; i++) {
      fence.heard(BatchResult.newBuilder().setShard(SHARD).build());
      loop.runFor(10);
    }

    assertThat(sent).isEmpty();
    assertThat(fence.allows(SHARD, fence.present())).isFalse();
  }

  @Test
  void shardAnswersBeforeItIsFounded_itIsMarkedOnlyAfterwards() {
    Layout founded = layout;
    ClusterMap.Builder map = founded.map().toBuilder();
    map.getGroupsBuilder(0).setFounded(false);
    layout = new Layout(map.build());
    DeploymentFence fence =
        fenceOf(new WithRegistry(new CodeVersion(0, (_, _) -> Optional.empty())));
    fence.heard(BatchResult.newBuilder().setShard(SHARD).build());
    loop.runFor(10);
    assertThat(sent).isEmpty();

    layout = founded;
    fence.tick();
    loop.runFor(10);

    assertThat(sent)
        .singleElement()
        .matches(it -> it instanceof Question question && question.hasRaiseMark());
  }

  private DeploymentFence fenceAt(long deployment) {
    return fenceOf(new WithoutRegistry(new CodeVersion(deployment, (_, _) -> Optional.empty())));
  }

  private DeploymentFence fenceOf(CodeSource code) {
    var context =
        new Context(
            NodeInfo.getDefaultInstance(),
            Address.host("host"),
            loop,
            (_, message) -> sent.add(message),
            new SplittableRandom(1),
            () -> layout,
            new SimpleMeterRegistry());
    return new DeploymentFence(context, new GroupClient(context), code, _ -> null);
  }

  private static Layout oneShard() {
    Group.Builder shard =
        Group.newBuilder()
            .setId(SHARD)
            .setKind(Group.Kind.SHARD)
            .setFounded(true)
            .addMembers("store");
    return new Layout(ClusterMap.newBuilder().setVersion(1).addGroups(shard).build());
  }
}
