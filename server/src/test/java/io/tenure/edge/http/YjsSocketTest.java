package io.tenure.edge.http;

import static io.tenure.edge.http.Conversation.UPGRADE;
import static io.tenure.yjs.Messages.Kind.AWARENESS;
import static io.tenure.yjs.Messages.Kind.MISSING_UPDATES;
import static io.tenure.yjs.Messages.Kind.STATE;
import static io.tenure.yjs.Messages.Kind.UPDATE;
import static io.tenure.yjs.Updates.everyOtherDeleted;
import static io.tenure.yjs.Updates.typing;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.tenure.cluster.Layout;
import io.tenure.edge.Event;
import io.tenure.edge.admission.Budgets;
import io.tenure.edge.metering.Holding;
import io.tenure.flow.ByteBudget;
import io.tenure.fuzz.Wire;
import io.tenure.security.tokens.SigningKeys;
import io.tenure.security.tokens.TokenIssuer;
import io.tenure.security.tokens.TokenVerifier;
import io.tenure.wire.Call;
import io.tenure.wire.Events;
import io.tenure.wire.Formats;
import io.tenure.wire.Unsubscribe;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client is only ever given whole states of a document. */
class YjsSocketTest {
  private static final ByteString NO_STATE = bytes("00");
  private static final ByteString TEN_LETTERS_STATE = bytes("01010a");
  private static final ByteString NOTHING = bytes("0000");

  /** The same struct 16,384 times over, and each repeat begins a new part. */
  private static final ByteString VERY_MANY_PARTS =
      bytes("808001" + ("010100" + "0401017401" + "78").repeat(1 << 14) + "00");

  private final OneNode node = new OneNode();
  private final List<YjsClient> clients = new ArrayList<>();
  private Budgets budgets = Budgets.ofHeap();
  private String query = "";

  @AfterEach
  void hangUp_nothingIsStillHeld() {
    clients.forEach(client -> client.wire.hangUp());
    pass(100);
    assertThat(clients).allMatch(client -> client.routes.holdings.bytes() == 0);
  }

  @Test
  void documentHasSeveralPages_itComesAsOneUpdateInTheOrderOfItsClocks() {
    writeLargeDocument();

    assertThat(synced().heard()).containsExactly("synced 2:0-700000 1:0-700000 -1:0-5");
  }

  @Test
  void editsAreCompactedWhileItIsRead_noneOvertakesItAndNoneIsMissed() {
    YjsClient author = writeLargeDocument();
    YjsClient visitor = connect();

    visitor.send(STATE, NO_STATE);
    for (int edit = 0; edit < 12; edit++) {
      author.send(UPDATE, typing(3, edit * 40_000L, 40_000, 0));
      pass(1);
    }
    pass(100);

    assertThat(visitor.heard().getFirst()).matches("synced 3:0-\\d+ 2:0-700000 1:0-700000 -1:0-5");
    assertThat(String.join(" ", visitor.heard())).containsPattern("3:\\d+-480000");
  }

  @Test
  void clientReadsSlowly_nothingComesBetweenTheFragmentsAndNoEditIsMissed() {
    YjsClient author = writeLargeDocument();
    YjsClient visitor = connect();
    var stall = stallDownloadOf(visitor);

    author.send(UPDATE, typing(3, 0, 1, 0));
    author.send(AWARENESS, bytes("010301027b7d"));
    visitor.wire.channel.advanceTimeBy(11, SECONDS);
    pass(500);
    assertThat(visitor.routes.holdings.bytes()).isBetween(1_400_000L, 2_000_000L);
    visitor.wire.channel.pipeline().remove(stall).flush();
    pass(100);

    assertThat(visitor.heard()).containsExactly("synced 2:0-700000 1:0-700000 -1:0-5", "3:0-1");
  }

  @Test
  void clientReadsTooSlowlyToFinishIn30Seconds_itIsNoLongerOnSchedule() {
    writeLargeDocument();
    YjsClient visitor = connect();
    visitor.wire.channel.freezeTime();
    var _ = stallDownloadOf(visitor);
    var job = visitor.wire.channel.pipeline().get(Holding.class).job();

    // About a fifth of the document has been written.
    visitor.wire.channel.advanceTimeBy(1, SECONDS);
    assertThat(job.isOnSchedule()).isTrue();
    visitor.wire.channel.advanceTimeBy(8, SECONDS);
    assertThat(job.isOnSchedule()).isFalse();
  }

  @Test
  void documentIsLargerThanTheEdgesBudget_noPartOfItIsSent() {
    writeLargeDocument();
    var small = new ByteBudget(0, 500_000, 500_000);
    budgets = new Budgets(small, small, small, small, small);

    assertThat(synced().heard()).containsExactly("close 1013");
  }

  @Test
  void updateIsLarge_aWatcherGetsItWholeAndBeforeTheNext() {
    YjsClient author = synced();
    YjsClient watcher = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    author.send(UPDATE, typing(1, 10, 2_000_000, 5));
    pass(200);
    author.send(UPDATE, typing(1, 2_000_010, 1, 0));
    pass(100);

    assertThat(watcher.heard()).hasSize(4).endsWith("1:2000010-2000011");
    assertThat(watcher.heard().get(2)).matches("1:1?0-2000010 -1:0-5");
  }

  @Test
  void updateHasAFewParts_itIsSavedWithNoWaitForTheirAnswers() {
    YjsClient author = synced();
    node.heldReplies = new ArrayList<>();

    author.send(UPDATE, typing(1, 0, 500_000, 0));
    pass(100);
    List<Runnable> answers = node.heldReplies;
    node.heldReplies = null;

    assertThat(synced().heard()).containsExactly("synced 1:0-500000");
    answers.forEach(node.loop::execute);
    pass(100);
  }

  @Test
  void largeUpdateEndsInNonsense_nobodyGetsItsFirstParts() {
    YjsClient author = synced();
    YjsClient watcher = synced();
    ByteString update = typing(1, 0, 1_000_000, 5);

    author.send(UPDATE, update.substring(0, update.size() - 1));
    pass(200);

    assertThat(author.heard()).endsWith("close 4400");
    assertThat(watcher.heard()).containsExactly("synced ");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void authorsEdgeStallsBetweenTwoParts_theyAreHiddenAndGiveWayToOthers() {
    YjsClient author = synced();
    YjsClient watcher = synced();
    author.send(UPDATE, typing(1, 0, 1_000_000, 5));
    pass(5);

    clients.remove(author);
    assertThat(synced().heard()).containsExactly("synced ");
    synced().send(UPDATE, VERY_MANY_PARTS);
    pass(10_000);
    clients.add(author);
    pass(200);

    assertThat(author.heard()).endsWith("close 1013");
    assertThat(watcher.heard()).containsExactly("synced ");
  }

  @Test
  void anUpdateIsRefused_thoseBehindItAreNotSaved() {
    YjsClient author = synced();

    author.send(UPDATE, bytes("01"));
    author.send(UPDATE, typing(1, 10, 1, 5));
    pass(100);

    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void authorLeavesRightAfterABurst_allOfItIsSaved() {
    YjsClient author = synced();

    for (int clock = 0; clock < 900; clock++) {
      author.send(UPDATE, typing(1, clock, 1, 0));
    }
    author.wire.hangUp();
    pass(100);

    assertThat(synced().heard()).containsExactly("synced 1:0-900");
  }

  @Test
  void authorTypesBeforeItsOfflineEditsAreSent_theyArriveTogether() {
    YjsClient watcher = synced();
    YjsClient author = connect();

    author.send(STATE, TEN_LETTERS_STATE);
    author.send(UPDATE, typing(1, 10, 1, 5));
    pass(100);
    author.send(MISSING_UPDATES, typing(1, 0, 11, 5));
    pass(100);

    assertThat(watcher.heard()).containsExactly("synced ", "1:0-11 -1:0-5");
  }

  @Test
  void authorNeverAnswersTheHandshake_itIsToldThatItsEditWasNotSaved() {
    YjsClient author = connect();
    author.send(STATE, TEN_LETTERS_STATE);
    author.send(UPDATE, typing(1, 10, 1, 0));

    for (int tick = 0; tick < 8; tick++) {
      pass(20);
      author.wire.channel.advanceTimeBy(10, SECONDS);
    }

    assertThat(author.heard()).containsExactly("synced ", "close 1013");
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 4000})
  void newAuthorEditsDuringTheHandshakeAndCloses_itsEditsAreSaved(int letters) {
    YjsClient author = connect();

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 0, letters, 0));
    author.send(UPDATE, typing(1, letters, 1, 0));
    author.close();
    pass(500);

    assertThat(author.heard()).endsWith("close 1000");
    assertThat(author.wire.channel.isOpen()).isFalse();
    assertThat(synced().heard()).containsExactly("synced 1:0-" + (letters + 1));
  }

  @Test
  void newAuthorMakesThousandsOfEditsDuringTheHandshake_mostAreLeftToItsAnswer() {
    YjsClient author = connect();
    var network = node.network;
    var calls = new ArrayList<String>();
    node.network =
        (message, delivery) -> {
          if (message instanceof Call call) {
            calls.add(call.getMethod());
          }
          network.accept(message, delivery);
        };

    author.send(STATE, NO_STATE);
    for (int clock = 0; clock < 2000; clock++) {
      author.send(UPDATE, typing(1, clock, 1, 0));
    }
    author.send(MISSING_UPDATES, typing(1, 0, 2000, 0));
    author.close();
    pass(500);

    assertThat(author.heard()).endsWith("close 1000");
    assertThat(calls).hasSizeLessThan(50);
    assertThat(synced().heard()).containsExactly("synced 1:0-2000");
  }

  @Test
  void newAuthorLoadsACacheDuringTheHandshakeAndCloses_itIsToldThatNothingWasSaved() {
    YjsClient author = connect();

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 0, 1_000_000, 0));
    author.send(UPDATE, typing(1, 1_000_000, 1, 0));
    author.close();
    pass(500);

    assertThat(author.heard()).endsWith("close 1013");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void connectionIsResetBeforeItsCloseIsDecoded_theSocketStillLeavesItsRoom() {
    YjsClient author = synced();
    Socket socket = author.wire.channel.pipeline().get(Socket.class);
    var network = node.network;
    var sent = new ArrayList<Object>();
    node.network =
        (message, delivery) -> {
          sent.add(message);
          network.accept(message, delivery);
        };

    author.send(UPDATE, typing(1, 0, 5, 0));
    author.wire.channel.close();
    socket.answerClose(new byte[0]);
    pass(10_000);

    assertThat(sent).hasAtLeastOneElementOfType(Unsubscribe.class);
  }

  @Test
  void authorWithOfflineEditsClosesBeforeItsAnswer_itIsToldSo() {
    YjsClient author = connect();

    author.send(STATE, TEN_LETTERS_STATE);
    author.close();
    pass(100);

    assertThat(author.heard()).endsWith("close 1013");
  }

  @Test
  void newAuthorEditsDuringTheHandshakeAndHangsUp_itsEditIsSaved() {
    YjsClient author = connect();

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 0, 5, 0));
    author.wire.hangUp();
    pass(100);

    assertThat(synced().heard()).containsExactly("synced 1:0-5");
  }

  @Test
  void newAuthorsAnswerRepeatsItsEdit_aWatcherGetsItOnce() {
    YjsClient watcher = synced();
    YjsClient author = connect();

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 0, 5, 0));
    author.send(MISSING_UPDATES, typing(1, 0, 5, 0));
    pass(100);

    assertThat(watcher.heard()).containsExactly("synced ", "1:0-5");
  }

  @Test
  void roomIsDeletedWhileANewAuthorsCacheIsOnItsWay_theDocumentDoesNotComeBack() {
    synced().send(UPDATE, typing(1, 0, 10, 0));
    YjsClient author = connect();
    var network = node.network;
    var delayed = new ArrayList<Runnable>();
    node.network =
        (message, delivery) -> {
          if (message instanceof Call call && call.getMethod().matches("(edit|restore).*")) {
            delayed.add(delivery);
          } else {
            network.accept(message, delivery);
          }
        };

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);
    node.network = network;
    deleteRoom();
    assertThat(delayed).hasSize(1);
    delayed.forEach(node.loop::execute);
    pass(100);

    assertThat(author.heard()).endsWith("close 4404");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void authorWithOfflineEditsClosesDuringTheHandshake_itIsToldThatItsEditWasNotSaved() {
    YjsClient author = connect();

    author.send(STATE, TEN_LETTERS_STATE);
    author.send(UPDATE, typing(1, 10, 1, 5));
    author.close();
    pass(100);

    assertThat(author.heard()).endsWith("close 1013");
    assertThat(author.wire.channel.isOpen()).isFalse();
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void authorClosesAndItsLastUpdateIsRefused_theCloseSaysSo() {
    YjsClient author = synced();

    author.send(UPDATE, bytes("01"));
    author.close();
    pass(100);

    assertThat(author.heard()).containsExactly("synced ", "close 4409");
    assertThat(author.wire.channel.isOpen()).isFalse();
  }

  @Test
  void newFollowerEditsDuringTheHandshakeAndCloses_nothingIsSaved(@TempDir Path folder)
      throws Exception {
    useToken(demandTokens(folder), "read");
    YjsClient follower = connect();

    follower.send(STATE, NO_STATE);
    follower.send(UPDATE, typing(1, 0, 5, 0));
    follower.close();
    pass(100);

    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void roomIsDeleted_itsClientsAreToldAndAddNoEditThatRestsOnWhatIsGone() {
    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    deleteRoom();
    YjsClient visitor = synced();
    author.send(UPDATE, typing(1, 10, 1, 5));
    pass(100);

    assertThat(visitor.heard()).containsExactly("synced ");
    assertThat(author.heard()).endsWith("close 4404");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roomIsDeletedWhileAnEditIsOnItsWay_theEditIsNotSaved(boolean isHandshake) {
    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    var network = node.network;
    var delayed = new ArrayList<Runnable>();
    node.network = (_, delivery) -> delayed.add(delivery);
    author.send(isHandshake ? MISSING_UPDATES : UPDATE, typing(1, 10, 1, 0));
    pass(5);
    node.network = network;
    deleteRoom();
    delayed.forEach(node.loop::execute);
    pass(100);

    assertThat(author.heard()).endsWith("close 4404");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void noticeOfADeletionIsMissed_anEditIsNotSavedAndItsAuthorIsNotAskedBack(int letters) {
    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    loseEvents();
    deleteRoom();
    author.send(UPDATE, typing(1, 10, letters, 0));
    pass(500);

    assertThat(author.heard()).endsWith("close 4404");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedTextIsSweptTwice_editorsStay_untilTheRoomIsDeleted(boolean wasDeletedBefore) {
    setFormat(Formats.NEWEST);
    if (wasDeletedBefore) {
      YjsClient former = synced();
      former.send(UPDATE, typing(9, 0, 1, 0));
      pass(100);
      deleteRoom();
      former.wire.hangUp();
    }
    YjsClient author = synced();
    YjsClient watcher = synced();

    for (int round = 1; round <= 2; round++) {
      author.send(UPDATE, typing(round, 0, 10, 5));
      ringAlarmsFor(12);
      assertThat(replayedEvents()).contains("reset").doesNotContain("'data':");
      synced();
    }
    author.send(UPDATE, typing(3, 0, 1, 0));
    pass(100);

    assertThat(author.heard()).noneMatch(it -> it.startsWith("close"));
    assertThat(watcher.heard()).endsWith("3:0-1");
    loseEvents();
    deleteRoom();
    connect();
    assertThat(watcher.heard()).endsWith("close 4404");
  }

  @Test
  void watcherHasMissedAnEventThatIsSwept_itIsAskedBack() {
    setFormat(Formats.NEWEST);
    YjsClient author = synced();
    YjsClient watcher = synced();
    var network = node.network;
    loseEvents();
    author.send(UPDATE, typing(1, 0, 10, 5));
    ringAlarmsFor(7);
    node.network = network;

    connect();

    assertThat(watcher.heard().getLast()).isEqualTo("close 1013");
  }

  @Test
  void anEarlierReleaseMayStillRun_theSweepWaitsForTheEndOfTheUpgrade() {
    setFormat(Formats.OLDEST_SERVED);
    synced().send(UPDATE, typing(1, 0, 10, 5));
    ringAlarmsFor(12);
    assertThat(replayedEvents()).contains("'data':").doesNotContain("reset");

    setFormat(Formats.SIXTH);
    ringAlarmsFor(70);

    assertThat(replayedEvents()).contains("reset");
  }

  @Test
  void noticeOfADeletionIsMissedWhileAnUpdateIsStaged_itsAuthorIsNotAskedBack() {
    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    loseEvents();
    var network = node.network;
    var delayed = new ArrayList<Runnable>();
    node.network =
        (message, delivery) -> {
          if (message instanceof Call call && call.getMethod().startsWith("commit")) {
            delayed.add(delivery);
          } else {
            network.accept(message, delivery);
          }
        };
    author.send(UPDATE, typing(1, 10, 1_000_000, 0));
    pass(500);
    deleteRoom();
    assertThat(delayed).hasSize(1);
    delayed.forEach(node.loop::execute);
    pass(100);

    assertThat(author.heard()).endsWith("close 4404");
  }

  /** The larger text is staged and lies in chunks, and the smaller is among the recent updates. */
  @ParameterizedTest
  @ValueSource(ints = {10, 1_000_000})
  void copiesOfTwoDeletedDocumentsAreLoadedFromCaches_neitherComesBack(int letters) {
    for (int author = 1; author <= 2; author++) {
      synced().send(UPDATE, typing(author, 0, letters, 0));
      pass(500);
      deleteRoom();
    }
    synced().send(UPDATE, typing(3, 0, 1, 0));

    for (int author = 1; author <= 2; author++) {
      YjsClient stale = synced();
      stale.send(UPDATE, typing(author, 0, letters, 0));
      pass(500);
      assertThat(stale.heard()).endsWith("close 4404");
    }
    assertThat(synced().heard()).containsExactly("synced 3:0-1");
  }

  @Test
  void roomIsUsedAgainAfterADeletion_everyEditIsSaved() {
    synced().send(UPDATE, typing(1, 0, 10, 0));
    pass(100);
    deleteRoom();
    YjsClient first = synced();
    YjsClient second = synced();

    first.send(UPDATE, typing(2, 0, 1_000_000, 0));
    pass(500);
    second.send(UPDATE, typing(3, 0, 1, 0));
    synced().send(UPDATE, typing(4, 0, 1, 0));
    pass(100);

    assertThat(synced().heard()).containsExactly("synced 4:0-1 3:0-1 2:0-1000000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void roomIsDeletedRightAfterASocketJoined_itIsClosedForGood(boolean isNewsLost) {
    synced().send(UPDATE, typing(1, 0, 10, 0));
    pass(100);
    YjsClient visitor = synced();

    if (isNewsLost) {
      loseEvents();
    }
    deleteRoom();
    connect();

    assertThat(visitor.heard()).endsWith("close 4404");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerLoadsItsCacheBeforeItAnswers_itIsRefusedOnlyForWhatTheRoomLacks(
      boolean hasBegunHandshake, @TempDir Path folder) throws Exception {
    TokenIssuer issuer = demandTokens(folder);
    useToken(issuer, "write");
    synced().send(UPDATE, typing(1, 0, 5, 0));
    useToken(issuer, "read");
    YjsClient follower = connect();

    if (hasBegunHandshake) {
      follower.send(STATE, NO_STATE);
      follower.send(UPDATE, typing(1, 0, 5, 0));
    } else {
      follower.send(UPDATE, typing(1, 0, 5, 0));
      follower.send(STATE, NO_STATE);
    }
    pass(100);
    assertThat(follower.heard()).containsExactly("synced 1:0-5");

    follower.send(MISSING_UPDATES, typing(2, 0, 1, 0));
    pass(100);
    assertThat(follower.heard()).endsWith("close 4403");
  }

  @Test
  void documentHasAGap_aFollowerIsRefusedOnlyForWhatTheRoomLacks(@TempDir Path folder)
      throws Exception {
    TokenIssuer issuer = demandTokens(folder);
    useToken(issuer, "write");
    synced().send(MISSING_UPDATES, typing(1, 10, 1, 0));
    useToken(issuer, "read");
    YjsClient follower = synced();

    follower.send(MISSING_UPDATES, typing(1, 10, 1, 5));
    pass(100);
    assertThat(follower.heard()).containsExactly("synced 1:10-11");

    follower.send(MISSING_UPDATES, typing(1, 10, 2, 0));
    pass(100);
    assertThat(follower.heard()).endsWith("close 4403");
  }

  @Test
  void roomIsDeletedAndWrittenAgainBetweenTwoPages_theyAreNotJoined() {
    synced().send(UPDATE, typing(1, 0, 1_000_000, 0));
    pass(200);
    YjsClient visitor = connect();
    visitor.send(STATE, NO_STATE);
    while (visitor.routes.holdings.bytes() < 100_000) {
      pass(1);
    }

    clients.remove(visitor);
    deleteRoom();
    synced().send(UPDATE, typing(2, 0, 3_000_000, 0));
    pass(500);
    clients.add(visitor);
    pass(200);

    assertThat(visitor.heard()).containsExactly("close 4404");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000_000})
  void noticeOfADeletionBetweenTwoPagesIsMissed_theyAreNotJoined(int newLetters) {
    synced().send(UPDATE, typing(1, 0, 1_000_000, 0));
    pass(200);
    YjsClient visitor = connect();
    visitor.send(STATE, NO_STATE);
    while (visitor.routes.holdings.bytes() < 100_000) {
      pass(1);
    }

    clients.remove(visitor);
    loseEvents();
    // Not even a gap in the events' numbers may show the deletion, so that only the page does.
    node.forger = reply -> reply.toBuilder().setLastDeletedEvent(0).setLastEvent(0).build();
    deleteRoom();
    synced().send(UPDATE, typing(2, 0, newLetters, 0));
    pass(500);
    clients.add(visitor);
    pass(200);

    assertThat(visitor.heard()).containsExactly("close 4404");
  }

  @Test
  void clientRepeatsItsHandshakeWhileItTypes_noEditIsLost() {
    YjsClient author = writeLargeDocument();

    for (int clock = 0; clock < 30; clock++) {
      author.send(STATE, NO_STATE);
      author.send(UPDATE, typing(3, clock, 1, 0));
      pass(1);
    }
    pass(200);

    assertThat(author.heard()).noneMatch(heard -> heard.startsWith("close"));
    assertThat(synced().heard()).containsExactly("synced 3:0-30 2:0-700000 1:0-700000 -1:0-5");
  }

  @Test
  void followerTidies_itGoesOnFollowingAndChangesNothing(@TempDir Path folder) throws Exception {
    TokenIssuer issuer = demandTokens(folder);
    useToken(issuer, "write");
    YjsClient author = synced();
    useToken(issuer, "read");
    YjsClient follower = synced();

    follower.send(UPDATE, typing(1, 0, 0, 1));
    pass(100);
    author.send(UPDATE, typing(1, 0, 3, 0));
    pass(100);

    assertThat(follower.heard()).containsExactly("synced ", "1:0-3");
    assertThat(synced().heard()).containsExactly("synced 1:0-3");
  }

  @Test
  void followerInserts_itIsRefusedBeforeTheUpdateIsRead(@TempDir Path folder) throws Exception {
    useToken(demandTokens(folder), "read");
    YjsClient follower = synced();

    follower.send(UPDATE, bytes("01" + "ff".repeat(200_000)));
    follower.wire.settle();

    assertThat(follower.heard()).endsWith("close 4403");
  }

  @Test
  void oneFrameFallsIntoVeryManyParts_oneCallIsOutAtATime() {
    YjsClient author = synced();
    node.heldReplies = new ArrayList<>();

    author.send(UPDATE, VERY_MANY_PARTS);
    pass(100);

    assertThat(node.heldReplies).hasSize(1);
    node.heldReplies.forEach(node.loop::execute);
    node.heldReplies = null;
    pass(10_000);
    assertThat(author.heard()).endsWith("close 4409");
  }

  @Test
  void awarenessHasVeryManyEntries_onlyTheFirstAreRead() {
    YjsClient client = synced();

    // It announces 16,384 entries, so reading them all would find that it ends too early.
    client.send(AWARENESS, bytes("808001" + "0101025b5d".repeat(2_000)));
    pass(10);

    assertThat(client.heard()).containsExactly("synced ");
  }

  /** The last two are pages whose update ends too early, found only when pages are joined. */
  @ParameterizedTest
  @ValueSource(strings = {"", "{}", "{'update':'AQ==','next':1}", "{'update':'','next':1}"})
  void hostForgesAPage_theSocketIsClosedAndNothingThrows(String json) {
    YjsClient client = connect();
    node.forgedValue = ByteString.copyFromUtf8(json.replace('\'', '"'));

    client.send(STATE, NO_STATE);
    pass(100);

    assertThat(client.heard()).containsExactly("close 1013");
  }

  /** The last two are an update with no bytes, and a notice without its number. */
  @ParameterizedTest
  @ValueSource(strings = {"", "null", "'%'", "{'long':'enough to be no notice'}", "''", "'AAA='"})
  void hostForgesAnEvent_theSocketIsClosedAndNothingThrows(String json) {
    YjsClient client = synced();

    var event = new Event(1, ByteString.copyFromUtf8(json.replace('\'', '"')));
    client.wire.channel.pipeline().get(Socket.class).event(event);
    pass(10);

    assertThat(client.heard()).containsExactly("synced ", "close 1013");
  }

  @ParameterizedTest
  @ValueSource(ints = {5_000_000, 10_000_000})
  void offlineEditsPassFourMebibytes_theyAreSavedAndOutlastCompaction(int length) {
    budgets = Budgets.of(1L << 30);
    YjsClient author = connect();

    author.send(MISSING_UPDATES, typing(1, 0, length, 0));
    pass(2000);
    author.send(UPDATE, typing(2, 0, 100_000, 0));
    pass(100);

    YjsClient visitor = synced();
    pass(500);
    assertThat(visitor.heard()).containsExactly("synced 2:0-100000 1:0-" + length);
  }

  @Test
  void offlineEditsPass32Mebibytes_theyAreSaved_expectedToFail() {
    budgets = Budgets.of(8L << 30);
    YjsClient author = connect();

    author.send(MISSING_UPDATES, typing(1, 0, 32 << 20, 0));
    pass(100);

    assertThat(author.heard()).containsExactly("close 1009");
  }

  @Test
  void deletionsDoNotFitIntoOneCall_theyAreSaved_andSoAreLaterEdits() {
    YjsClient author = synced();

    author.send(UPDATE, typing(1, 0, 400_000, 0));
    author.send(UPDATE, everyOtherDeleted(1, 200_000));
    pass(500);
    YjsClient reader = synced();
    pass(500);
    assertThat(String.join(" ", reader.heard())).contains("-1:0-1 -1:2-3 ", " -1:399998-399999");
    author.send(UPDATE, typing(2, 0, 5, 0));
    pass(500);

    assertThat(author.heard()).doesNotContain("close 4409");
    assertThat(String.join(" ", reader.heard())).contains("2:0-5");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1_000_000})
  void editRestsOnALetterThatTheRoomLacks_nobodyGetsItsDeletions_andTheSocketIsClosed(int letters) {

    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 10, 0));
    pass(100);

    author.send(UPDATE, typing(1, 11, letters, 5));
    pass(500);

    assertThat(author.heard()).endsWith("close 1013");
    assertThat(synced().heard()).containsExactly("synced 1:0-10");
  }

  @Test
  void editDuringTheHandshakeRestsOnALetterThatTheRoomLacks_theSocketIsClosed() {

    YjsClient author = connect();

    author.send(STATE, NO_STATE);
    author.send(UPDATE, typing(1, 1, 1, 0));
    pass(100);

    assertThat(author.heard()).endsWith("close 1013");
    assertThat(synced().heard()).containsExactly("synced ");
  }

  @Test
  void follower_isAskedWhatItHasOnlyOnceItHasTheDocument(@TempDir Path folder) throws Exception {
    TokenIssuer issuer = demandTokens(folder);
    useToken(issuer, "write");
    YjsClient author = synced();
    author.send(UPDATE, typing(1, 0, 100_000, 0));
    useToken(issuer, "read");

    assertThat(synced().heardWithQuestions()).containsExactly("synced 1:0-100000", "asked");
    assertThat(author.heardWithQuestions()).startsWith("asked", "synced ");
  }

  /** Two clients' edits take turns, so compaction leaves their chunks in no useful order. */
  private YjsClient writeLargeDocument() {
    YjsClient author = synced();
    for (int clock = 0; clock < 700_000; clock += 35_000) {
      author.send(UPDATE, typing(1, clock, 35_000, 5));
      author.send(UPDATE, typing(2, clock, 35_000, 0));
      pass(10);
    }
    return author;
  }

  private void loseEvents() {
    node.network =
        (message, delivery) -> {
          if (!(message instanceof Events)) {
            node.loop.execute(delivery);
          }
        };
  }

  private void ringAlarmsFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      node.wake("yjs/room");
      pass(1_000);
    }
  }

  private void setFormat(int format) {
    node.layout = new Layout(node.layout.map().toBuilder().setFormat(format).build());
  }

  /** What a subscriber gets that asks for all the room's events. */
  private String replayedEvents() {
    var socket = new Conversation(node).send("GET /v1/objects/yjs/room?after=0", "", UPGRADE);
    pass(1_100);
    return socket.hear();
  }

  private void deleteRoom() {
    var wire = new Wire();
    var routes = node.routes(wire.channel.eventLoop(), budgets);
    HttpServer.install(wire.channel, routes);
    wire.send("DELETE /v1/admin/objects/yjs/room HTTP/1.1\r\n\r\n".getBytes(ISO_8859_1));
    pass(100);
    wire.settle();
    assertThat(new String(wire.received(), ISO_8859_1)).startsWith("HTTP/1.1 200");
    wire.hangUp();
  }

  private TokenIssuer demandTokens(Path folder) throws Exception {
    Path secret = Files.writeString(folder.resolve("secret"), "s".repeat(64));
    SigningKeys keys = SigningKeys.inSecretFile(secret);
    var tokens = Optional.of(new TokenVerifier(() -> keys, null, null));
    var access = new AccessControl(tokens, Optional.empty(), ClientLimits.DEFAULTS);
    node.security = new HttpSecurity(Optional.empty(), access, ClientLimits.DEFAULTS);
    return new TokenIssuer(secret, null, null);
  }

  private void useToken(TokenIssuer issuer, String access) throws Exception {
    query = "?access_token=" + issuer.issue(access, List.of(access + ":yjs/*"), Duration.ofDays(1));
  }

  private YjsClient connect() {
    var client = new YjsClient(node, budgets, query);
    clients.add(client);
    pass(1_100);
    return client;
  }

  private YjsClient synced() {
    YjsClient client = connect();
    client.send(STATE, NO_STATE);
    pass(100);
    client.send(MISSING_UPDATES, NOTHING);
    pass(10);
    return client;
  }

  private void pass(int millis) {
    for (int step = 0; step < millis; step++) {
      node.loop.runFor(1);
      clients.forEach(client -> client.wire.settle());
    }
  }

  private static ByteString bytes(String hex) {
    return ByteString.copyFrom(HexFormat.of().parseHex(hex));
  }

  private ChannelOutboundHandlerAdapter stallDownloadOf(YjsClient visitor) {
    var stall =
        new ChannelOutboundHandlerAdapter() {
          @Override
          public void flush(ChannelHandlerContext context) {}
        };
    visitor.wire.channel.pipeline().addFirst(stall);
    visitor.send(STATE, NO_STATE);
    visitor.send(MISSING_UPDATES, NOTHING);
    pass(100);
    return stall;
  }
}
