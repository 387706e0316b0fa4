package io.tenure.backup.open;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import io.tenure.backup.BackupException;
import io.tenure.runtime.fields.FieldRow;
import io.tenure.runtime.shapes.Place;
import io.tenure.runtime.shapes.Place.Kind;
import io.tenure.runtime.shapes.Place.Language;
import io.tenure.runtime.shapes.Shape;
import io.tenure.runtime.shapes.ShapeHistory;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.wire.Entry;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A backup has recorded the cells "money" and "spare", and the running code declares one cell. */
class PastShapesTest {
  private static final ShapeHistory HISTORY =
      ShapeHistory.EMPTY.with(List.of(recorded("money"), recorded("spare")));

  @ParameterizedTest
  @CsvSource({
    "money, long, money, false",
    "money, String, money, true",
    // Its name may be computed, unlike one that is recorded or is a document's.
    "money, String, money-ann, true",
    "money, long, money-ann, false",
    "money, String, spare, false",
    "money, String, (yjs)tally, false",
    // It may have been renamed, unlike one that is only gone.
    "cash, long, money, true",
    "spare, long, money, false"
  })
  void anObjectHadAValue_itIsRefusedIfTheCodeMayMisreadOrOverlookThat(
      String declared, String shape, String stored, boolean isRefused) throws BackupException {
    var shapes = new PastShapes(HISTORY, running(declared, shape));
    Entry row =
        Entry.newBuilder()
            .setKey(new FieldRow.CellValue(stored).storedKey())
            .setValue(ByteString.copyFromUtf8("5"))
            .build();

    assertThat(catchThrowable(() -> shapes.requireReadable("fund/ann", row)))
        .matches(it -> isRefused ? it instanceof BackupException : it == null);
  }

  @Test
  void thePlaceHasNoRecordOfShapes_thatIsSaid() {
    assertThatThrownBy(() -> new PastShapes(ShapeHistory.EMPTY, running("money", "long")))
        .hasMessageContaining("--place-of");
  }

  private static Place recorded(String cell) {
    return new Place(Language.JAVA, "fund", Kind.CELL, cell, 1, shapesOf("long"));
  }

  private static List<TypeFields> running(String cell, String shape) {
    var field = new TypeFields.Field(Kind.CELL, cell, Pattern.quote(cell), shapesOf(shape));
    return List.of(
        new TypeFields("fund", Language.JAVA, List.of(field), /* hasHiddenFields= */ false));
  }

  private static Map<Integer, List<Shape>> shapesOf(String scalar) {
    return Map.of(1, List.of(new Shape.Scalar(scalar)));
  }
}
