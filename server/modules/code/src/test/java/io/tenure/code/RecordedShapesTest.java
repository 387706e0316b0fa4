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

/** Versions of the cell wallet.state follow each other. A type is written as "name:scalar …". */
class RecordedShapesTest {
  private static final String ACCEPTED = "";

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
  void noObjectIsStored_orTheOperatorSaysSo_theEarlierShapeNoLongerCounts() {
    StoredWork others = StoredWork.newBuilder().addTypes("chat").build();
    StoredWork wallets = StoredWork.newBuilder().addTypes("wallet").build();
    accept(cell("a:text"), cell("b:text").setStored(others), cell("b:text more:text"));

    assertThat(verdictOn(cell("c:text").setStored(wallets))).contains("lost 'b'");
    accept(cell("c:text").addForgotten("wallet.state"), cell("c:text most:text"));
    new RecordedShapes(state).forget(List.of("wallet"));
    assertThat(verdictOn(cell("d:text"))).isEqualTo(ACCEPTED);
  }

  @Test
  void messagesArgumentsChange_thatIsRefusedOnlyIfOneMayBePending() {
    StoredWork idle = StoredWork.newBuilder().addTypes("wallet").build();
    StoredWork busy = idle.toBuilder().setHasPendingWork(true).build();
    accept(message(0, "a:text"), message(1, "b:text").setStored(busy));

    assertThat(verdictOn(message(0, "c:text").setStored(busy))).contains("until none is pending");
    assertThat(verdictOn(message(1, "c:text").setStored(idle))).isEqualTo(ACCEPTED);
  }

  @Test
  void anEarlierReleaseHasDeployedTwoVersions_bothAreRecorded() {
    accept(cell("id:text").setIsDeployed(true), cell("id:number").setIsDeployed(true));

    assertThat(verdictOn(cell("id:number note:text"))).contains("'id' was stored as text");
  }

  private void accept(ShapeOffer.Builder... offers) {
    for (ShapeOffer.Builder offer : offers) {
      assertThat(verdictOn(offer)).isEqualTo(ACCEPTED);
    }
  }

  private String verdictOn(ShapeOffer.Builder offer) {
    try {
      new RecordedShapes(state).admit(offer.build());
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
      members.put(parts[0], new Shape.Member(table.size(), Shape.IfAbsent.IMPLIED));
    }
    table.addFirst(new Shape.Struct(members, OptionalInt.empty()));
    return table;
  }
}
