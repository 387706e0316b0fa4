package io.tenure.security.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.CallerInfo;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Load;
import io.tenure.wire.MapChange;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.Methods;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.Question;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Report;
import io.tenure.wire.ReportAnswer;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.Subscribe;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MessageRulesTest {
  private static final NodeIdentity EDGE = new NodeIdentity("edge", "a", Set.of(Role.EDGE));
  private static final NodeIdentity HOST = new NodeIdentity("host", "a", Set.of(Role.HOST));
  private static final NodeIdentity STORE = new NodeIdentity("store", "a", Set.of(Role.STORE));

  @Test
  void everyKindOfMessage_hasARule() {
    for (FieldDescriptor kind : FrameKinds.getDescriptor().getFields()) {
      Message example = FlatMessage.of(FrameKinds.newBuilder().newBuilderForField(kind).build());
      assertThat(MessageRules.hasRuleFor(example.getClass()))
          .as("MessageRules needs a line that says who may send a %s", kind.getName())
          .isTrue();
    }
  }

  @Test
  void everyKindOfQuestion_hasARule() {
    for (Question.KindCase kind : Question.KindCase.values()) {
      assertThat(MessageRules.hasRuleFor(kind) || kind == Question.KindCase.KIND_NOT_SET)
          .as("MessageRules needs a line that says who may ask %s", kind)
          .isTrue();
    }
  }

  @Test
  void anEdge_canNeitherCommitNorReadStorageNorActAsAReplica() {
    assertThat(
            List.of(
                Batch.getDefaultInstance(),
                Question.newBuilder().setLoad(Load.getDefaultInstance()).build(),
                Question.newBuilder().setFindKey("key").build(),
                Question.newBuilder().setEndTenancy(1).build(),
                Question.getDefaultInstance(),
                RaftMessage.getDefaultInstance(),
                BatchResult.getDefaultInstance(),
                Answer.getDefaultInstance()))
        .noneMatch(message -> MessageRules.permits(EDGE, message));
  }

  @Test
  void anEdge_mayHaveTheMapConfirmedForAListing() {
    Question confirm =
        Question.newBuilder().setConfirmMap(Question.Plain.getDefaultInstance()).build();

    assertThat(MessageRules.permits(EDGE, confirm)).isTrue();
    assertThat(MessageRules.permits(HOST, confirm)).isFalse();
  }

  @Test
  void anEdgeSpeaksOnlyForClients_andAHostOnlyForObjects() {
    Call fromClient = Call.newBuilder().setMethod("add").build();
    Call fromObject =
        fromClient.toBuilder().setOrigin(ObjectOrigin.newBuilder().setObject("a/b")).build();

    assertThat(MessageRules.permits(EDGE, fromClient)).isTrue();
    assertThat(MessageRules.permits(EDGE, fromObject)).isFalse();
    assertThat(MessageRules.permits(HOST, fromObject)).isTrue();
    assertThat(List.of(Methods.WAITS_FOR, Methods.RELEASE_ANSWERS))
        .allMatch(it -> MessageRules.permits(HOST, fromObject.toBuilder().setMethod(it).build()));
    assertThat(
            List.of(
                fromClient.toBuilder(),
                fromObject.toBuilder().setCaller(CallerInfo.newBuilder().setSubject("root")),
                fromObject.toBuilder().setSocket(1),
                fromObject.toBuilder().setSubscribe(Subscribe.getDefaultInstance()),
                fromObject.toBuilder().setMethod(Methods.DELETE),
                fromObject.toBuilder().setMethod(Methods.CONNECT)))
        .noneMatch(call -> MessageRules.permits(HOST, call.build()));
  }

  @Test
  void anEdge_canAskForReportsOnlyOnAnOperatorsBehalf() {
    ReportWanted forOperator = ReportWanted.newBuilder().setIsForOperator(true).build();

    assertThat(MessageRules.permits(EDGE, forOperator)).isTrue();
    assertThat(MessageRules.permits(EDGE, ReportWanted.getDefaultInstance())).isFalse();
  }

  @Test
  void aHost_canCommitButNeitherCallNorActAsAReplica() {
    assertThat(MessageRules.permits(HOST, Batch.getDefaultInstance())).isTrue();
    assertThat(MessageRules.permits(HOST, Call.getDefaultInstance())).isFalse();
    assertThat(MessageRules.permits(HOST, RaftMessage.getDefaultInstance())).isFalse();
  }

  @Test
  void theMapAndRefusals_comeOnlyFromReplicas() {
    assertThat(
            List.of(
                MapOffered.newBuilder().setMap(ClusterMap.newBuilder().setVersion(9)).build(),
                MapOffered.newBuilder().addChanges(MapChange.getDefaultInstance()).build(),
                MapOffered.newBuilder().addAnswers(ReportAnswer.getDefaultInstance()).build()))
        .allMatch(offer -> MessageRules.permits(STORE, offer))
        .noneMatch(offer -> MessageRules.permits(EDGE, offer))
        .noneMatch(offer -> MessageRules.permits(HOST, offer));
  }

  @Test
  void theSecretBehindRandomIds_isNotForEdges() {
    assertThat(
            List.of(
                MapWanted.newBuilder().setNeedsIdSecret(true).build(),
                Reports.newBuilder().setNeedsIdSecret(true).build(),
                Question.newBuilder().setIdSecret(Question.Plain.getDefaultInstance()).build()))
        .allMatch(request -> MessageRules.permits(STORE, request))
        .noneMatch(request -> MessageRules.permits(EDGE, request));
  }

  @Test
  void anEdgeReports_onlyOnItselfAsItsCertificateDescribesIt() {
    NodeInfo self = NodeInfo.newBuilder().setId("edge").setRegion("a").addRoles(Role.EDGE).build();

    assertThat(MessageRules.permits(EDGE, reportOf(self))).isTrue();
    assertThat(
            List.of(
                self.toBuilder().setId("other").build(),
                self.toBuilder().setRegion("b").build(),
                self.toBuilder().addRoles(Role.STORE).build()))
        .noneMatch(claimed -> MessageRules.permits(EDGE, reportOf(claimed)));
    Report.Builder leading = Report.newBuilder().setNode(self).addLed(Report.Led.newBuilder());
    assertThat(MessageRules.permits(EDGE, Reports.newBuilder().addReports(leading).build()))
        .isFalse();
  }

  private static Reports reportOf(NodeInfo node) {
    return Reports.newBuilder().addReports(Report.newBuilder().setNode(node)).build();
  }
}
