package io.tenure.admin;

import io.tenure.wire.Erased;
import io.tenure.wire.Erased.Stage;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The answer to {@code POST /v1/admin/erasures}. {@link Stage} says what each list means.
 *
 * @param round that of the purge, or 0 if every object was postponed
 * @param unfinished every object that is deleted but not done, so also those of the next two lists
 */
public record ErasureAnswer(
    long round,
    List<String> empty,
    List<String> postponed,
    List<String> unfinished,
    List<String> partlyDone,
    List<String> writtenSince) {

  public static ErasureAnswer of(long round, Map<String, Erased> byObject) {
    return new ErasureAnswer(
        round,
        where(byObject, Erased::hadNoState),
        where(byObject, it -> it.stage() == Stage.POSTPONED),
        where(byObject, it -> it.stage() != Stage.POSTPONED && it.stage() != Stage.DONE),
        where(byObject, it -> it.stage() == Stage.PARTLY_DONE),
        where(byObject, it -> it.stage() == Stage.WRITTEN_SINCE));
  }

  private static List<String> where(Map<String, Erased> byObject, Predicate<Erased> holds) {
    return byObject.keySet().stream().filter(it -> holds.test(byObject.get(it))).toList();
  }

  Stage stageOf(String object) {
    if (postponed.contains(object)) {
      return Stage.POSTPONED;
    } else if (partlyDone.contains(object)) {
      return Stage.PARTLY_DONE;
    } else if (writtenSince.contains(object)) {
      return Stage.WRITTEN_SINCE;
    }
    return unfinished.contains(object) ? Stage.UNFINISHED : Stage.DONE;
  }
}
