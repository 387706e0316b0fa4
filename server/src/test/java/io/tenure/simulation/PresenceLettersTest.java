package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tenure.api.Cell;
import io.tenure.api.DurableLog;
import io.tenure.api.DurableMap;
import io.tenure.api.DurableObject;
import io.tenure.api.ObjectRef;
import io.tenure.api.Presence;
import io.tenure.api.ReadOnly;
import io.tenure.edge.Client;
import io.tenure.edge.Code;
import io.tenure.edge.Invocation;
import io.tenure.edge.Result;
import io.tenure.legacy.ProtoOperation;
import io.tenure.runtime.Application;
import io.tenure.wire.Batch;
import io.tenure.wire.Batches;
import io.tenure.wire.DeadLetter;
import io.tenure.wire.DeadLetterPage;
import io.tenure.wire.DeadLetterRequest;
import io.tenure.wire.DeadLetterRequest.Action;
import io.tenure.wire.Methods;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A change of presence for which the hook throws is tried again, and then kept as a letter. */
class PresenceLettersTest {
  public static final class Porch extends DurableObject {
    private final Cell<Boolean> isBroken = cell("isBroken", false);
    private final Cell<Boolean> audits = cell("audits", false);
    private final DurableMap<Boolean> here = map("here", Boolean.class);
    private final DurableLog<String> notes = log("notes", String.class);

    @Override
    protected void onPresence(Presence change) {
      if (audits.get()) {
        change.joined().forEach(id -> book().independently().call(Porch::note, id + randomId()));
      }
      if (isBroken.get()) {
        throw new IllegalStateException("broken");
      } else if (change.first()) {
        here.clear();
      }
      change.left().forEach(here::remove);
      change.joined().forEach(id -> here.put(id, true));
      if (here.size() != change.count()) {
        note("wrong count");
      }
      if (name().equals("x")) {
        change.left().forEach(id -> note("left " + id));
        change.joined().forEach(id -> note("joined " + id));
      }
    }

    public void toggle() {
      isBroken.update(it -> !it);
    }

    public void audit() {
      audits.set(true);
    }

    public void note(String text) {
      notes.append(text);
    }

    @ReadOnly
    public List<String> notes() {
      return notes.last(100);
    }

    @ReadOnly
    public List<String> booked() {
      return book().call(Porch::notes);
    }

    @ReadOnly
    public List<String> ids() {
      return List.copyOf(here.all().keySet());
    }

    @ReadOnly
    public long size() {
      return here.size();
    }

    private ObjectRef<Porch> book() {
      return object(Porch.class, "book");
    }
  }

  private static final int ALL_RETRIES_MILLIS = 30_000;

  private Party party;
  private Visitor stayer;

  @BeforeEach
  void seatOne() {
    open("porch/x");
    stayer = party.join(0, false);
    party.world.runFor(5000);
  }

  @Test
  void theHookThrowsForAWhile_theChangeIsToldAndItsIndependentCallAppliesOnce() {
    party.call("audit");
    party.call("toggle");
    Visitor late = party.join(0, false);
    party.world.runFor(4000);
    party.call("toggle");
    party.world.runFor(ALL_RETRIES_MILLIS);

    assertThat(ask("notes")).containsExactly("joined " + stayer.id(), "joined " + late.id());
    assertThat(ask("booked")).hasSize(1);
    failOver();
    assertThat(letters()).isEmpty();
  }

  @Test
  void theHookAlwaysThrows_theChangeIsALetterThatCanBeResent() {
    party.call("toggle");
    Visitor late = party.join(0, false);
    party.world.runFor(ALL_RETRIES_MILLIS);

    assertThat(letters())
        .singleElement()
        .satisfies(
            letter -> {
              assertThat(letter.getItem().getJson().toStringUtf8()).contains(late.id());
              assertThat(letter.getFailure().getFailure().getDetail()).contains("onPresence threw");
            });
    mendAndResend();
    assertThat(ask("notes")).containsExactly("joined " + stayer.id(), "joined " + late.id());
  }

  @Test
  void aJoinIsResentAfterItsSocketHasClosed_theLeaveFollows() {
    party.call("toggle");
    Visitor late = party.join(0, false);
    party.world.runFor(ALL_RETRIES_MILLIS);
    late.leave();
    party.world.runFor(1000);

    mendAndResend();
    assertThat(ask("notes"))
        .containsExactly("joined " + stayer.id(), "joined " + late.id(), "left " + late.id());
  }

  @Test
  void aJoinIsResentAfterANewOwnerHasToldIt_itIsNotToldAgain() {
    party.call("toggle");
    Visitor late = party.join(0, false);
    party.world.runFor(ALL_RETRIES_MILLIS);
    party.call("toggle");
    failOver();

    resend();
    assertThat(ask("notes")).containsOnlyOnce("joined " + late.id()).doesNotContain("wrong count");
  }

  @Test
  void theOwnerDiesWhileALeaveIsBeingRetried_itIsALetterThatCanBeResent() {
    party.call("toggle");
    stayer.leave();
    party.world.runFor(500);
    party.call("toggle");
    failOver();

    assertThat(ask("ids")).isEmpty();
    assertThat(letters()).hasSize(1);
    resend();
    assertThat(ask("notes")).containsExactly("joined " + stayer.id(), "left " + stayer.id());
  }

  @Test
  void theFirstChangeThrows_callsGoOnAndAResendBeginsAfresh() {
    party.call("toggle");
    killOwner();
    stayer.leave();
    party.world.runFor(10_000);

    assertThat(ask("ids")).containsExactly(stayer.id());
    party.world.runFor(1000);
    assertThat(letters())
        .isNotEmpty()
        .allMatch(it -> it.getItem().getJson().toStringUtf8().contains("\"first\":true"));
    mendAndResend();
    assertThat(ask("ids")).isEmpty();
  }

  @Test
  void aCrowdJoins_itTakesFewCommits() {
    open("porch/stadium");
    Set<Long> commits = new HashSet<>();
    party.cluster.network.tap =
        message -> {
          if (message instanceof Batch batch) {
            Batches.operationsOf(batch).stream()
                .filter(ProtoOperation::hasCommit)
                .forEach(it -> commits.add(it.getCommit().getSequence()));
          }
        };

    IntStream.range(0, 50_000).forEach(i -> party.join(i % 2, false));
    party.world.runFor(30_000);

    assertThat(party.call("size").value().toStringUtf8()).isEqualTo("50000");
    assertThat(commits).hasSizeBetween(50, 60);
  }

  private void open(String object) {
    party = new Party(1, object);
    party.cluster.otherTypes = Application.of(Porch.class)::type;
  }

  private void killOwner() {
    SimNode owner = party.cluster.network.nodes.get(party.call("ids").owner());
    owner.kill();
    party.cluster.network.nodes.values().forEach(peer -> party.cluster.network.reset(owner, peer));
    owner.start();
  }

  private void failOver() {
    killOwner();
    party.world.runFor(10_000);
    party.call("ids");
    party.world.runFor(1000);
  }

  private void mendAndResend() {
    assertThat(party.call("toggle").code()).isEqualTo(Code.OK);
    resend();
  }

  private void resend() {
    request(Action.RESEND, letters().getLast().getNumber());
    party.world.runFor(ALL_RETRIES_MILLIS);
    assertThat(letters()).isEmpty();
  }

  private List<DeadLetter> letters() {
    return request(Action.LIST, DeadLetterOperator.ALL).getLettersList();
  }

  private DeadLetterPage request(Action action, long through) {
    var request =
        DeadLetterRequest.newBuilder().setAction(action).setThroughNumber(through).setLimit(100);
    var invocation =
        new Invocation(
            "porch/x", Methods.DEAD_LETTERS, request.build().toByteString(), false, "", "", false);
    List<Result> results = new ArrayList<>();
    party
        .cluster
        .laneOf(party.cluster.edges.getFirst())
        .call(new Client(), invocation, results::add);
    while (results.isEmpty()) {
      party.world.runFor(10);
    }
    assertThat(results.getFirst().code()).isEqualTo(Code.OK);
    try {
      return DeadLetterPage.parseFrom(results.getFirst().value());
    } catch (InvalidProtocolBufferException e) {
      throw new AssertionError(e);
    }
  }

  private List<String> ask(String method) {
    return JsonMapper.shared()
        .readTree(party.call(method).value().toByteArray())
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }
}
