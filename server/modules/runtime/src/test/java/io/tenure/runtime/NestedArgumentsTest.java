package io.tenure.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import com.sun.management.ThreadMXBean;
import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.spi.JsonMapping;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The memory that reading an argument takes follows its size, and not its depth. */
class NestedArgumentsTest {
  sealed interface Part {}

  record Section(Section inner, List<Integer> marks) implements Part {}

  record Group(Part inner, List<Integer> marks) implements Part {}

  record Index(Map<Integer, Index> inner, List<Integer> marks) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonTypeName("Branch")
  record Branch(Branch inner, List<Integer> marks) {}

  public static final class Gardener extends DurableObject {
    public void take(Branch tree) {}
  }

  private static final String LEAF = "{'inner':null,'marks':[" + "1,".repeat(50_000) + "1]";

  @Test
  void oneVariantIsDeclared() {
    assertDepthCostsLittle(Section.class, "{'marks':[],'inner':", LEAF + "}", "}");
  }

  @Test
  void theSealedTypeIsDeclared_andEachNameComesLast() {
    String end = ",'@type':'Group'}";
    assertDepthCostsLittle(Part.class, "{'marks':[],'inner':", LEAF + end, end);
  }

  @Test
  void mapsHaveNumbersForKeys() {
    assertDepthCostsLittle(Index.class, "{'marks':[],'inner':{'7':", LEAF + "}", "}}");
  }

  @Test
  void theTypeHasJsonTypeInfo_andEachNameComesLast_aLargeDeepArgumentIsRefusedEarly() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    String arguments = branches(100);
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    assertThatThrownBy(() -> JsonMapping.ARGUMENTS.readValue(arguments, Branch.class))
        .hasMessageContaining("put the names of types first");

    assertThat(threads.getCurrentThreadAllocatedBytes() - beforeBytes).isLessThan(64 << 20);
    assertThat(TestObject.of(Gardener.class).run("take", "{'tree':" + arguments + "}"))
        .isInstanceOf(Outcome.BadArguments.class)
        .asString()
        .contains("put the names of types first");
  }

  @Test
  void theTypeHasJsonTypeInfo_andEachNameComesLast_aLessDeepArgumentIsRead() {
    assertThat(JsonMapping.ARGUMENTS.readValue(branches(30), Branch.class)).isNotNull();
  }

  @Test
  void theTypeHasJsonTypeInfo_andEachNameComesFirst() {
    String leaf = LEAF.replace("{", "{'@type':'Branch',") + "}";
    assertDepthCostsLittle(Branch.class, "{'@type':'Branch','marks':[],'inner':", leaf, "}");
  }

  @Test
  void jsonIsFarLargerThanAnArgument_itMayStillBeCopiedOnce() {
    String json = "{'inner':null,'marks':[" + "1,".repeat(3_000_000) + "1],'@type':'Branch'}";

    assertThat(JsonMapping.ARGUMENTS.readValue(json.replace('\'', '"'), Branch.class).marks())
        .hasSize(3_000_001);
  }

  @Test
  void suchJsonWasSavedOrIsAResult_itIsStillRead() {
    String json = branches(60);

    assertThat(Json.parse(json).as(Branch.class)).isNotNull();
    assertThat(JsonMapping.SENT_ARGUMENTS.readValue(json, Branch.class)).isNotNull();
    assertThat(JsonMapping.VALUES.readValue(json, Branch.class)).isNotNull();
  }

  /** Expected to fail: see journal/bugs/nested-variants-exhaust-the-heap.md. */
  @Test
  void suchJsonIsReadByTheObjectsCode_itsDepthCostsLittle_expectedToFail() {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    Json json = Json.parse(branches(100));
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();

    assertThat(json.as(Branch.class)).isNotNull();

    long bytes = threads.getCurrentThreadAllocatedBytes() - beforeBytes;
    assertThat(bytes).isGreaterThan(10 << 20);
  }

  private static String branches(int depth) {
    String end = ",'@type':'Branch'}";
    return ("{'marks':[],'inner':".repeat(depth) + LEAF + end.repeat(depth + 1)).replace('\'', '"');
  }

  private static void assertDepthCostsLittle(Class<?> type, String start, String leaf, String end) {
    // The first reading also loads classes and makes the readers.
    var _ = bytesToRead(start + leaf + end, type);
    long shallowBytes = bytesToRead(start + leaf + end, type);

    long deepBytes = bytesToRead(start.repeat(100) + leaf + end.repeat(100), type);

    assertThat(deepBytes).isLessThan(5 * shallowBytes);
  }

  private static long bytesToRead(String json, Class<?> type) {
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long beforeBytes = threads.getCurrentThreadAllocatedBytes();
    assertThat(JsonMapping.ARGUMENTS.readValue(json.replace('\'', '"'), type)).isNotNull();
    return threads.getCurrentThreadAllocatedBytes() - beforeBytes;
  }
}
