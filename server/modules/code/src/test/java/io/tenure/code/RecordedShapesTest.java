package io.tenure.code;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.runtime.MemoryState;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.ShapeBytes;
import io.tenure.wire.ShapeOffer;
import io.tenure.wire.StoredWork;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Versions of the cell wallet.state follow each other. A type is written as "name:scalar …", and a
 * question mark follows the name of a doubted member.
 */
class RecordedShapesTest {
  private static final String ACCEPTED = "";
  private static final StoredWork IDLE = StoredWork.newBuilder().addTypes("wallet").build();
  private static final StoredWork BUSY = IDLE.toBuilder().setHasPendingWork(true).build();

  private final MemoryState state = new MemoryState();

  @Test
  void memberIsRemovedAndLaterComesBackRetyped_theOlderValuesStillCount() {
    accept(cell("id:text price:text"), cell("id:text"));

    assertThat(verdictOn(cell("id:text price:number"))).contains("'price' was stored as text");
    assertThat(verdictOn(cell("id:text cost:text"))).contains("lost 'price' and gained 'cost'");
    assertThat(verdictOn(cell("id:text price:text"))).isEqualTo(ACCEPTED);
  }

  @Test
  void codeIsRolledBack_thatIsAccepted_andWhatItsSuccessorWroteStillCounts() {
    accept(cell("euros:number"), cell("euros:number", "cents:number"), cell("euros:number"));

    assertThat(verdictOn(cell("euros:number", "cents:text"))).contains("add .migrate(2, ");
    assertThat(verdictOn(cell("euros:number", "cents:number"))).isEqualTo(ACCEPTED);
  }

  @Test
  void migrationTakesAnotherTypeThanWasStored_orIsDropped_itIsRefused() {
    accept(cell("euros:number"));

    assertThat(verdictOn(cell("euros:text", "cents:number"))).contains("give .migrate(1, …)");
    Place second = place(Place.Kind.CELL, 2, Map.of(2, table("cents:number")));
    assertThat(verdictOn(offerOf(second))).contains("Keep .migrate(1, …)");
  }

  @Test
  void cellBecomesAMap_itIsRefused() {
    accept(cell("id:text"));

    Place map = place(Place.Kind.MAP, 1, Map.of(1, table("id:text")));
    assertThat(verdictOn(offerOf(map))).contains("it is now a map");
  }

  @Test
  void oneFieldGoesAndAnotherComes_thatMayBeARename_evenOverSeveralDeploys() {
    accept(cells("balance", "owner"));

    assertThat(verdictOn(cells("credit", "owner"))).contains("Keep the string 'balance'");
    accept(cells("owner"));
    assertThat(verdictOn(cells("credit", "owner"))).contains("--forget 'wallet.balance'");
    accept(cells("credit", "owner").addForgotten("wallet.balance"), cells("credit", "owner", "a"));
  }

  @Test
  void aSettingNamesAField_aHostStartsWithAnother_andTheFormerStaysRecorded() {
    accept(cells("points-2026"), cells("points-2027").addTypesWithComputedFields("wallet"));

    assertThat(verdictOn(cells("points-2027", "rank"))).contains("Keep the string 'points-2026'");
  }

  @Test
  void bothFieldsAreDeclaredBeforeTheFormerGoes_thatIsAccepted_andSoIsARollback() {
    accept(cells("balance"), cells("balance", "credit"), cells("credit"), cells("balance"));
  }

  @Test
  void codeIsRefused_nothingOfItIsRecorded() {
    accept(cell("id:text"));

    assertThat(verdictOn(cell("id:number"))).contains("--forget 'wallet.state'");
    assertThat(verdictOn(cell("id:text note:text"))).isEqualTo(ACCEPTED);
  }

  @Test
  void noObjectIsStoredInDevelopment_orTheOperatorSaysSo_theEarlierShapeNoLongerCounts() {
    StoredWork others = StoredWork.newBuilder().addTypes("chat").build();
    accept(cell("a:text"), inDevelopment(cell("b:text"), others), cell("b:text more:text"));

    assertThat(verdictOn(inDevelopment(cell("c:text"), IDLE))).contains("lost 'b'");
    accept(cell("c:text").addForgotten("wallet.state"), cell("c:text most:text"));
    new RecordedShapes(state).forget(List.of("wallet"), ShapeOffer.getDefaultInstance());
    assertThat(verdictOn(cell("d:text"))).isEqualTo(ACCEPTED);
  }

  @Test
  void noObjectIsStored_theShapeStillCounts_sinceOneMayBeWrittenOrRestored() {
    accept(cell("a:text"));

    assertThat(verdictOn(replacing(cells(), cell("b:text"), StoredWork.getDefaultInstance())))
        .contains("lost 'a'", "repeat the deploy with --forget 'wallet.state'");
  }

  @Test
  void messagesArgumentsChangeInDevelopment_thatIsRefusedOnlyIfOneMayBePending() {
    accept(message(0, "a:text"), inDevelopment(message(1, "b:text"), BUSY));

    assertThat(verdictOn(inDevelopment(message(0, "c:text"), BUSY)))
        .contains("until none is pending");
    assertThat(verdictOn(inDevelopment(message(1, "c:text"), IDLE))).isEqualTo(ACCEPTED);
  }

  @Test
  void messagesArgumentsChange_thatIsAcceptedOnlyIfNoneIsPendingAndNoHostCanSendOne() {
    accept(message(1, "a:text"));
    ShapeOffer.Builder next = message(1, "b:text");

    assertThat(verdictOn(replacing(message(1, "a:text"), next, IDLE))).contains("lost 'a'");
    assertThat(verdictOn(replacing(message(0, "a:text"), next, BUSY))).contains("lost 'a'");
    assertThat(verdictOn(replacing(message(0, "a:text"), next, IDLE).clearHasAllRunningShapes()))
        .contains("lost 'a'");
    accept(replacing(message(0, "a:text"), next, IDLE));
  }

  @Test
  void anEarlierReleaseHasNotRecordedWhatTheRunningCodeWrites_itCountsAllTheSame() {
    assertThat(verdictOn(replacing(message(1, "a:text"), message(1, "a:number"), BUSY)))
        .contains("'a' was stored as text");
  }

  @ParameterizedTest
  @EnumSource(names = {"MESSAGE", "EFFECT"})
  void pendingWorkLosesAMember_itIsRefused_butARollbackIsNot(Place.Kind kind) {
    ShapeOffer.Builder first = offerOf(place(kind, 1, Map.of(1, table("a:text b:text"))));
    accept(first, offerOf(place(kind, 1, Map.of(1, table("a:text b:text c:text")))), first);

    assertThat(verdictOn(offerOf(place(kind, 1, Map.of(1, table("a:text")))))).contains("has lost");
  }

  @Test
  void migrationIsDroppedAndTheNewTypeStays_itIsRefused_unlessARollbackHasComeBetween() {
    accept(cell("cents:number"), cell("cents:number", "cents:number currency:text"));

    assertThat(verdictOn(cell("cents:number currency:text"))).contains("values of version 2");
    accept(cell("cents:number"), cell("cents:number note:text"));
  }

  @Test
  void shapesAreForgottenWithoutADeploy_thatOfTheRunningCodeStillCounts() {
    accept(cell("a:text old:text"), cell("a:text"));

    forget("wallet.state", cell("a:text"), cell("a:text"));

    assertThat(verdictOn(cell("a:number"))).contains("'a' was stored as text");
    accept(cell("a:text new:text"));
  }

  @Test
  void shapesAreForgottenWhileAHostWaits_itsCodeIsAccepted_andGoingBackIsNot() {
    accept(cell("a:text"));

    forget("wallet.state", cell("a:text"), cell("a:number"));

    accept(cell("a:number"));
    assertThat(verdictOn(cell("a:text"))).contains("'a' was stored as number");
  }

  @Test
  void lostFieldIsForgottenWhileAHostWaits_itsCodeIsAccepted() {
    accept(cells("balance"));

    forget("wallet.balance", cells("balance"), cells("credit"));

    accept(cells("credit"));
  }

  @Test
  void anEarlierReleaseHasDeployedTwoVersions_bothAreRecorded() {
    accept(cell("id:text").setIsDeployed(true), cell("id:number").setIsDeployed(true));

    assertThat(verdictOn(cell("id:number note:text"))).contains("'id' was stored as text");
  }

  @Test
  void aMemberIsDoubted_aDeployIsRefused_butNoHostsStart() {
    accept(cell("id:text"));
    ShapeOffer.Builder doubted = cell("id:text limit?:number");

    assertThat(verdictOn(doubted)).contains("a constructor may override it");
    new RecordedShapes(state).admitStart(doubted.build());
    accept(doubted);
  }

  @Test
  void theOldTypeOfARecordedMigrationHasADoubtedMember_theSameCodeIsAccepted() {
    accept(cell("euros:number"), cell("euros:number limit:number", "cents:number limit:number"));
    ShapeOffer.Builder same = cell("euros:number limit?:number", "cents:number limit?:number");

    new RecordedShapes(state).admitStart(same.build());
    accept(same);
  }

  @Test
  void aMethodThatIsNoLongerSentHasADoubtedMember_theRunningCodeIsAccepted() {
    accept(message(1, "id:text"));

    accept(
        replacing(message(0, "id:text limit:number"), message(0, "id:text limit?:number"), BUSY));
  }

  /** Expected to fail: see journal/bugs/overridden-initializer-is-believed.md. */
  @Test
  void aDoubtedMembersClassCameLaterThanItsField_theDeployIsRefused_expectedToFail() {
    accept(cell("id:text"), offerOf(holdingAVoucher("cents:number")));

    assertThat(verdictOn(offerOf(holdingAVoucher("cents:number left?:number"))))
        .isEqualTo(ACCEPTED);
  }

  private static Place holdingAVoucher(String type) {
    List<Shape> table = new ArrayList<>(table(type));
    table.add(table.getFirst());
    table.add(new Shape.Scalar("text"));
    Map<String, Shape.Member> members =
        Map.of(
            "voucher", new Shape.Member(table.size() - 2, Shape.IfAbsent.IMPLIED),
            "id", new Shape.Member(table.size() - 1, Shape.IfAbsent.IMPLIED));
    table.set(0, new Shape.Struct(members, OptionalInt.empty()));
    return place(Place.Kind.CELL, 1, Map.of(1, table));
  }

  private void forget(String name, ShapeOffer.Builder running, ShapeOffer.Builder waiting) {
    new RecordedShapes(state).forget(List.of(name), replacing(running, waiting, IDLE).build());
  }

  private static ShapeOffer.Builder inDevelopment(ShapeOffer.Builder offer, StoredWork stored) {
    return offer.setStored(stored).setIsForDevelopment(true);
  }

  private static ShapeOffer.Builder replacing(
      ShapeOffer.Builder running, ShapeOffer.Builder next, StoredWork stored) {
    return next.clone()
        .setStored(stored)
        .addAllRunningShapes(running.getShapesList())
        .setHasAllRunningShapes(true);
  }

  private void accept(ShapeOffer.Builder... offers) {
    for (ShapeOffer.Builder offer : offers) {
      assertThat(verdictOn(offer)).isEqualTo(ACCEPTED);
    }
  }

  private String verdictOn(ShapeOffer.Builder offer) {
    try {
      new RecordedShapes(state).admitDeploy(offer.build());
      return ACCEPTED;
    } catch (CodeRefused e) {
      return e.getMessage();
    }
  }

  /** The last type is the present one, and the others are those of its migrations. */
  private static ShapeOffer.Builder cell(String... types) {
    Map<Integer, List<Shape>> shapes = new HashMap<>();
    for (String type : types) {
      shapes.put(shapes.size() + 1, table(type));
    }
    return offerOf(place(Place.Kind.CELL, types.length, shapes));
  }

  private static ShapeOffer.Builder cells(String... names) {
    Map<Integer, List<Shape>> shapes = Map.of(1, table("id:text"));
    List<Place> places =
        List.of(names).stream()
            .map(name -> new Place(Place.Language.JAVA, "wallet", Place.Kind.CELL, name, 1, shapes))
            .toList();
    return ShapeOffer.newBuilder().addShapes(ShapeBytes.of(places));
  }

  private static ShapeOffer.Builder message(int version, String arguments) {
    return offerOf(place(Place.Kind.MESSAGE, version, Map.of(1, table(arguments))));
  }

  private static Place place(Place.Kind kind, int version, Map<Integer, List<Shape>> shapes) {
    return new Place(Place.Language.JAVA, "wallet", kind, "state", version, shapes);
  }

  private static ShapeOffer.Builder offerOf(Place place) {
    return ShapeOffer.newBuilder().addShapes(ShapeBytes.of(List.of(place)));
  }

  private static List<Shape> table(String type) {
    List<Shape> table = new ArrayList<>();
    Map<String, Shape.Member> members = new HashMap<>();
    for (String member : type.split(" ", -1)) {
      String[] parts = member.split(":", 2);
      table.add(new Shape.Scalar(parts[1]));
      var plain = new Shape.Member(table.size(), Shape.IfAbsent.IMPLIED);
      members.put(parts[0].replace("?", ""), parts[0].endsWith("?") ? plain.doubted() : plain);
    }
    table.addFirst(new Shape.Struct(members, OptionalInt.empty()));
    return table;
  }
}
