package io.tenure.security.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tenure.security.certificates.NodeIdentity;
import io.tenure.wire.Call;
import io.tenure.wire.Carried;
import io.tenure.wire.ClusterMap;
import io.tenure.wire.FlatMessage;
import io.tenure.wire.Following;
import io.tenure.wire.Formats;
import io.tenure.wire.FrameKinds;
import io.tenure.wire.Methods;
import io.tenure.wire.MoveRequest;
import io.tenure.wire.NodeInfo;
import io.tenure.wire.ObjectOrigin;
import io.tenure.wire.OperatorKey;
import io.tenure.wire.Question;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.ReportWanted;
import io.tenure.wire.Role;
import io.tenure.wire.Wish;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Every credential against every message. A new kind of message fails until it is in the table. */
class CredentialTableTest {
  /**
   * An edge, at a site or in a region, is e with its key alone, r with a read-only admin token, and
   * E with a full one. A host is h without a token, and H with a full one. S is a store, and C a
   * coordinator.
   */
  private static final String TABLE =
      """
      erEhHSC  hello keep_alive farewell loss_notice relayed echo map_wanted map_offered reports
      erEhHSC  who_leads claim_ahead
      erEhH    unsubscribe ping ?find_home ?confirm_home ?create_home ?roster
      erESC    ?confirm_map
      erE      call pace presence_report carried ?move ?move:following ?read_events
      erE      call:CONNECT call:WAITS_FOR call:RELEASE_ANSWERS call:WEB_WRITE
      erE      call:PREPARE call:VERDICT call:INQUIRE call:CHECK
      erE      call:RAW_RESUME call:RAW_END call:RAW_CONNECT call:RAW_TEXT call:RAW_BYTES call:RAW_CLOSE
      rEhHSC   ?overview report_wanted:for_operator
      rESC     ?describe
      rE       ?list_names ?read_mark call:description
      EHSC     ?wish ?wish:node ?wish:state ?wish:from_shard ?wish:transfer ?wish:jurisdiction
      E        ?wish:purge ?move:pinning ?move:letting_follow ?move:discarding code_request
      E        call:DELETE call:ERASE call:END_QUARANTINE call:DEAD_LETTERS call:QUERY_DATABASE
      E        call:RESTORE call:registry
      hH       batch wake_up_result clock_wanted reply events suspended invitation presence_view
      hH       deaths code_reply log_wanted log_lines carried:from_host
      hH       origin origin:reading_the_registry
      hH       origin:WAITS_FOR origin:RELEASE_ANSWERS origin:PREPARE origin:VERDICT origin:INQUIRE
      hH       origin:CHECK
      hH       ?raise_mark ?open_tenancy ?end_tenancy ?load ?look ?find_key ?survey_keys
      hH       ?find_same_call
      H        origin:writing_the_registry
      SC       dismissal raft leader answer batch_result contested roster wake_up clock_reading
      SC       ?id_secret ?snapshot ?read_snapshot ?release_messages ?import_page ?restore
      SC       ?move_piece ?move_verdict ?new_home ?transfer_piece ?transfer_verdict ?left_results
      C        report_wanted ?reports
      -        question origin:DELETE origin:ERASE origin:END_QUARANTINE origin:DEAD_LETTERS
      -        origin:QUERY_DATABASE origin:RESTORE origin:CONNECT origin:WEB_WRITE
      -        origin:RAW_RESUME origin:RAW_END origin:RAW_CONNECT origin:RAW_TEXT origin:RAW_BYTES
      -        origin:RAW_CLOSE
      """;

  private static final ByteString FULL = ByteString.copyFromUtf8("full");
  private static final ByteString READER = ByteString.copyFromUtf8("reader");

  private record Credential(String letter, Role role, ByteString provedKey) {}

  private static final List<Credential> CREDENTIALS =
      List.of(
          new Credential("e", Role.EDGE, ByteString.EMPTY),
          new Credential("r", Role.EDGE, READER),
          new Credential("E", Role.EDGE, FULL),
          new Credential("h", Role.HOST, ByteString.EMPTY),
          new Credential("H", Role.HOST, FULL),
          new Credential("S", Role.STORE, ByteString.EMPTY),
          new Credential("C", Role.COORDINATOR, ByteString.EMPTY));

  @Test
  void eachCredential_maySendExactlyWhatTheTableSays() throws IllegalAccessException {
    var warrants = new Warrants(NodeInfo.getDefaultInstance());
    warrants.follow(
        ClusterMap.newBuilder()
            .setFormat(Formats.NEWEST)
            .addOperatorKeys(OperatorKey.newBuilder().setPublicKey(FULL))
            .addOperatorKeys(OperatorKey.newBuilder().setPublicKey(READER).setIsReadOnly(true))
            .build());
    Map<String, String> wanted = new TreeMap<>();
    TABLE
        .lines()
        .map(line -> line.split(" +"))
        .forEach(
            row -> Stream.of(row).skip(1).forEach(it -> wanted.put(it, row[0].replace("-", ""))));

    Map<String, String> found = new TreeMap<>();
    examples().forEach((name, message) -> found.put(name, sendersOf(message, warrants)));

    assertThat(found).containsExactlyInAnyOrderEntriesOf(wanted);
  }

  private static String sendersOf(Message message, Warrants warrants) {
    return CREDENTIALS.stream()
        .filter(
            it -> {
              var sender = new NodeIdentity("", "", Set.of(it.role()));
              return MessageRules.permits(sender, message)
                  && warrants
                      .accessOf(sender, it.provedKey())
                      .includes(AdminRules.neededFor(message));
            })
        .map(Credential::letter)
        .collect(Collectors.joining());
  }

  private static Map<String, Message> examples() throws IllegalAccessException {
    Map<String, Message> all = new TreeMap<>();
    for (FieldDescriptor kind : FrameKinds.getDescriptor().getFields()) {
      all.put(
          kind.getName(), FlatMessage.of(FrameKinds.newBuilder().newBuilderForField(kind).build()));
    }
    for (FieldDescriptor kind : Question.getDescriptor().getOneofs().getFirst().getFields()) {
      all.put("?" + kind.getName(), with(Question.getDefaultInstance(), kind));
    }
    for (FieldDescriptor part : Wish.getDescriptor().getFields()) {
      var wish = (Wish) with(Wish.getDefaultInstance(), part);
      all.put("?wish:" + part.getName(), Question.newBuilder().setWish(wish).build());
    }
    for (Field method : Methods.class.getFields()) {
      Call call = call("a/b", (String) method.get(null));
      all.put("call:" + method.getName(), call);
      all.put("origin:" + method.getName(), fromAnObject(call));
    }
    all.put("origin", fromAnObject(call("a/b", "add")));
    all.put("call:description", call(".application/any", "openapi"));
    Call reading = call(RegistryCalls.OBJECT, RegistryCalls.CURRENT);
    all.put("call:registry", reading);
    all.put("origin:reading_the_registry", fromAnObject(reading));
    all.put(
        "origin:writing_the_registry", fromAnObject(call(RegistryCalls.OBJECT, RegistryCalls.PUT)));
    MoveRequest pinning = MoveRequest.newBuilder().setMoves(1).setToShard(2).build();
    MoveRequest following = pinning.toBuilder().setFollowing(Following.newBuilder()).build();
    all.put("?move:pinning", move(pinning));
    all.put("?move:following", move(following));
    all.put("?move:letting_follow", move(following.toBuilder().setStays(true).build()));
    all.put("?move:discarding", move(MoveRequest.newBuilder().setDiscardsSecondCopy(true).build()));
    all.put("carried:from_host", Carried.newBuilder().setLeg(Carried.Leg.FROM_HOST).build());
    all.put("report_wanted:for_operator", ReportWanted.newBuilder().setIsForOperator(true).build());
    return all;
  }

  private static Message with(Message empty, FieldDescriptor field) {
    return empty.toBuilder().setField(field, empty.getField(field)).build();
  }

  private static Call call(String object, String method) {
    return Call.newBuilder().setObject(object).setMethod(method).build();
  }

  private static Call fromAnObject(Call call) {
    return call.toBuilder().setOrigin(ObjectOrigin.newBuilder().setObject("c/d")).build();
  }

  private static Question move(MoveRequest request) {
    return Question.newBuilder().setMove(request).build();
  }
}
