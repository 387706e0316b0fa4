package io.tenure.security.peers;

import com.google.protobuf.Message;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Answer;
import io.tenure.wire.Batch;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClockReading;
import io.tenure.wire.ClockWanted;
import io.tenure.wire.CodeReply;
import io.tenure.wire.CodeRequest;
import io.tenure.wire.Contested;
import io.tenure.wire.Deaths;
import io.tenure.wire.Dismissal;
import io.tenure.wire.Echo;
import io.tenure.wire.Events;
import io.tenure.wire.Farewell;
import io.tenure.wire.Hello;
import io.tenure.wire.Invitation;
import io.tenure.wire.KeepAlive;
import io.tenure.wire.Leader;
import io.tenure.wire.LogLines;
import io.tenure.wire.LogWanted;
import io.tenure.wire.LossNotice;
import io.tenure.wire.MapOffered;
import io.tenure.wire.MapWanted;
import io.tenure.wire.Methods;
import io.tenure.wire.Pace;
import io.tenure.wire.Ping;
import io.tenure.wire.PresenceReport;
import io.tenure.wire.PresenceView;
import io.tenure.wire.Question;
import io.tenure.wire.RaftMessage;
import io.tenure.wire.Relayed;
import io.tenure.wire.Reply;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Reports;
import io.tenure.wire.Role;
import io.tenure.wire.Roster;
import io.tenure.wire.Suspended;
import io.tenure.wire.Unsubscribe;
import io.tenure.wire.WakeUp;
import io.tenure.wire.WakeUpResult;
import io.tenure.wire.WhoLeads;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Who may send each kind of message. A kind with no rule is refused, and {@code MessageRulesTest}
 * fails until it has one.
 *
 * <p>The rules limit what a stolen key, or a compromised machine, can do. Edges face the public and
 * hosts run application code, so they may send only what their own work needs. Stores and
 * coordinators hold the data and the cluster map, and Raft does not tolerate a replica that lies,
 * so those two roles are trusted alike. What a node sends for an operator must also pass the {@link
 * AdminRules}.
 */
public final class MessageRules {
  private static final Predicate<NodeIdentity> EDGE = having(Role.EDGE);
  private static final Predicate<NodeIdentity> HOST = having(Role.HOST);
  private static final Predicate<NodeIdentity> COORDINATOR = having(Role.COORDINATOR);
  private static final Predicate<NodeIdentity> REPLICA = having(Role.STORE).or(COORDINATOR);
  private static final Predicate<NodeIdentity> ANY_NODE = EDGE.or(HOST).or(REPLICA);

  private static final Map<Class<?>, BiPredicate<NodeIdentity, Message>> MESSAGES = new HashMap<>();
  private static final Map<Question.KindCase, Predicate<NodeIdentity>> QUESTIONS =
      new EnumMap<>(Question.KindCase.class);

  static {
    // The link itself.
    allowIf(Hello.class, (sender, hello) -> sender.covers(hello.getNode()));
    allow(KeepAlive.class, ANY_NODE);
    allow(Farewell.class, ANY_NODE);
    allow(LossNotice.class, ANY_NODE);
    // A tunnel has a handshake of its own, and these rules apply again to what it carries.
    allow(Relayed.class, ANY_NODE);
    // It ends the process that receives it.
    allow(Dismissal.class, REPLICA);

    // Membership.
    allow(Echo.class, ANY_NODE);
    allowIf(MapWanted.class, (sender, wanted) -> mayGetMap(sender, wanted.getNeedsIdSecret()));
    allowIf(MapOffered.class, MessageRules::mayOffer);
    allowIf(
        Reports.class,
        (sender, reports) ->
            mayGetMap(sender, reports.getNeedsIdSecret()) && mayReport(sender, reports));
    // An operator's poll shows no more than the overview does, which any node may ask for.
    allowIf(
        ReportWanted.class,
        (sender, wanted) -> (wanted.getIsForOperator() ? ANY_NODE : COORDINATOR).test(sender));

    // To and from the groups.
    allow(RaftMessage.class, REPLICA);
    allow(WhoLeads.class, ANY_NODE);
    allow(Leader.class, REPLICA);
    allowIf(Question.class, MessageRules::mayAsk);
    allow(Answer.class, REPLICA);
    allow(Batch.class, HOST);
    allow(BatchResult.class, REPLICA);
    allow(Contested.class, REPLICA);
    allow(Roster.class, REPLICA);
    allow(WakeUp.class, REPLICA);
    allow(WakeUpResult.class, HOST);
    allow(ClockWanted.class, HOST);
    allow(ClockReading.class, REPLICA);

    // Between edges and hosts.
    allowIf(Call.class, MessageRules::mayCall);
    allow(Pace.class, EDGE);
    allow(PresenceReport.class, EDGE);
    allow(Reply.class, HOST);
    allow(Events.class, HOST);
    allow(Suspended.class, HOST);
    allow(Invitation.class, HOST);
    allow(PresenceView.class, HOST);
    allow(ClaimAhead.class, EDGE.or(HOST).or(REPLICA));
    allow(Unsubscribe.class, EDGE.or(HOST));
    allow(Ping.class, EDGE.or(HOST));
    // Its receiver also checks what it carries, and by its map that a gateway is in a region.
    allowIf(
        Carried.class,
        (sender, it) -> (it.getLeg() == Carried.Leg.FROM_HOST ? HOST : EDGE).test(sender));

    // Between hosts.
    allow(Deaths.class, HOST);

    // Questions to the coordinator. Every node passes on an operator's.
    allow(Question.KindCase.REPORTS, COORDINATOR);
    allow(Question.KindCase.OVERVIEW, ANY_NODE);
    allow(Question.KindCase.WISH, ANY_NODE);
    allow(Question.KindCase.CONFIRM_MAP, REPLICA.or(EDGE));

    // Backup and restore. They read and write every row, so no edge or host may pass them on.
    allow(Question.KindCase.ID_SECRET, REPLICA);
    allow(Question.KindCase.SNAPSHOT, REPLICA);
    allow(Question.KindCase.READ_SNAPSHOT, REPLICA);
    allow(Question.KindCase.RELEASE_MESSAGES, REPLICA);
    allow(Question.KindCase.IMPORT_PAGE, REPLICA);
    allow(Question.KindCase.RESTORE, REPLICA);

    // Moves. An edge may ask for one, and the shards make it.
    allow(Question.KindCase.MOVE, EDGE);
    allow(Question.KindCase.MOVE_PIECE, REPLICA);
    allow(Question.KindCase.MOVE_VERDICT, REPLICA);
    allow(Question.KindCase.NEW_HOME, REPLICA);
    allow(Question.KindCase.TRANSFER_PIECE, REPLICA);
    allow(Question.KindCase.TRANSFER_VERDICT, REPLICA);
    allow(Question.KindCase.LEFT_RESULTS, REPLICA);

    // Deploys. These only prompt a host to look. It runs no code without the deployer's signature.
    allowIf(
        CodeRequest.class, (sender, it) -> (asksOnlyForFields(it) ? ANY_NODE : EDGE).test(sender));
    allow(CodeReply.class, HOST);
    allow(Question.KindCase.READ_MARK, EDGE);
    allow(Question.KindCase.RAISE_MARK, HOST);

    // Objects' logs are users' data, like the state that only hosts may load.
    allow(LogWanted.class, HOST);
    allow(LogLines.class, HOST);

    // Questions to the directory.
    allow(Question.KindCase.FIND_HOME, EDGE.or(HOST));
    allow(Question.KindCase.CONFIRM_HOME, EDGE.or(HOST));
    allow(Question.KindCase.CREATE_HOME, EDGE.or(HOST));

    // Questions to a shard.
    allow(Question.KindCase.OPEN_TENANCY, HOST);
    allow(Question.KindCase.END_TENANCY, HOST);
    allow(Question.KindCase.LOAD, HOST);
    allow(Question.KindCase.LOOK, HOST);
    allow(Question.KindCase.FIND_KEY, HOST);
    allow(Question.KindCase.SURVEY_KEYS, HOST);
    allow(Question.KindCase.FIND_SAME_CALL, HOST);
    allow(Question.KindCase.READ_EVENTS, EDGE);
    allow(Question.KindCase.DESCRIBE, EDGE.or(REPLICA));
    allow(Question.KindCase.LIST_NAMES, EDGE);
    allow(Question.KindCase.ROSTER, EDGE.or(HOST));
  }

  private MessageRules() {}

  public static boolean permits(NodeIdentity sender, Message message) {
    BiPredicate<NodeIdentity, Message> rule = MESSAGES.get(message.getClass());
    return rule != null && rule.test(sender, message);
  }

  static boolean hasRuleFor(Class<?> kind) {
    return MESSAGES.containsKey(kind);
  }

  static boolean hasRuleFor(Question.KindCase kind) {
    return QUESTIONS.containsKey(kind);
  }

  /**
   * An edge speaks for clients, and a host for objects. Neither can pass for the other, so object
   * code may trust both {@code caller()} and {@code callingObject()}.
   */
  private static boolean mayCall(NodeIdentity sender, Call call) {
    if (!call.hasOrigin()) {
      return EDGE.test(sender);
    }
    String method = call.getMethod();
    return HOST.test(sender)
        && (method.equals(Methods.WAITS_FOR)
            || method.equals(Methods.RELEASE_ANSWERS)
            || Methods.isSignal(method)
            || !(method.isEmpty() || method.contains("(")))
        && !call.hasCaller()
        && call.getSocket() == 0
        && !call.hasOrder()
        && !call.hasSubscribe();
  }

  private static boolean mayAsk(NodeIdentity sender, Question question) {
    Predicate<NodeIdentity> rule = QUESTIONS.get(question.getKindCase());
    return rule != null
        && rule.test(sender)
        && (!question.getWish().hasPurge() || EDGE.test(sender))
        && (!question.hasTrialLease() || HOST.test(sender))
        && (question.getDeploymentMark() == 0 || REPLICA.test(sender));
  }

  /**
   * A forged map could make stores delete their replicas. So others may say only which version they
   * have, or who they are if they have none.
   */
  private static boolean mayOffer(NodeIdentity sender, MapOffered offer) {
    boolean hasContent =
        offer.toBuilder().clearVersion().clearNode().build().getSerializedSize() > 0;
    return (!offer.hasNode() || sender.covers(offer.getNode()))
        && (!hasContent || REPLICA.test(sender));
  }

  /** Any node may serve the feed, which has to know the types. */
  private static boolean asksOnlyForFields(CodeRequest request) {
    return request.equals(
        CodeRequest.newBuilder().setId(request.getId()).setAsksForFields(true).build());
  }

  private static boolean mayGetMap(NodeIdentity sender, boolean withIdSecret) {
    return (withIdSecret ? HOST.or(REPLICA) : ANY_NODE).test(sender);
  }

  /** Only stores and coordinators pass on the reports of others. */
  private static boolean mayReport(NodeIdentity sender, Reports reports) {
    return REPLICA.test(sender)
        || reports.getReportsList().stream()
            .allMatch(report -> sender.covers(report.getNode()) && report.getLedCount() == 0);
  }

  private static Predicate<NodeIdentity> having(Role role) {
    return node -> node.roles().contains(role);
  }

  private static void allow(Question.KindCase kind, Predicate<NodeIdentity> senders) {
    QUESTIONS.put(kind, senders);
  }

  private static void allow(Class<? extends Message> kind, Predicate<NodeIdentity> senders) {
    MESSAGES.put(kind, (sender, _) -> senders.test(sender));
  }

  private static <M extends Message> void allowIf(
      Class<M> kind, BiPredicate<NodeIdentity, M> rule) {
    MESSAGES.put(kind, (sender, message) -> rule.test(sender, kind.cast(message)));
  }
}
