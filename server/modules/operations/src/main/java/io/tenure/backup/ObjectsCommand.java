package io.tenure.backup;

import io.tenure.admin.RestoreClient;
import io.tenure.backup.archive.Archive;
import io.tenure.backup.archive.Moment;
import io.tenure.backup.archive.Times;
import io.tenure.backup.open.PastMigrations;
import io.tenure.backup.open.PastShapes;
import io.tenure.backup.open.TargetTypes;
import io.tenure.backup.storage.BackupStorage;
import io.tenure.runtime.shapes.TypeFields;
import io.tenure.wire.ObjectNames;
import io.tenure.wire.RegistryCalls;
import io.tenure.wire.RestoreRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The part of {@code ./tenure restore} that sets objects of a live cluster back. */
final class ObjectsCommand {
  // Repairs objects without a second cluster. Off because it discards their later writes. Give it
  // after a bug has damaged them. See journal/repairing-one-object.md.
  @Option(
      names = "--object",
      paramLabel = "TYPE/NAME",
      description =
          "Replaces only this object's state, in a live cluster. It may be repeated. --url must be an edge's.")
  private Set<String> objects = new LinkedHashSet<>();

  @Option(
      names = "--objects-from",
      paramLabel = "FILE",
      description = "The same for each TYPE/NAME in this file, one to a line.")
  private Path list;

  @Option(
      names = "--type",
      paramLabel = "TYPE",
      description =
          "With --at: the same for all objects of this type that have changed since. Newer ones are deleted.")
  private String type;

  @Option(
      names = "--as",
      paramLabel = "TYPE/NAME",
      description =
          "With one --object: leaves that as it is, and gives its past state to this new object.")
  private String copy;

  // It has no default, because ringing an alarm again may charge twice, and dropping it may stop a
  // tick for good. Give it when the command asks. See journal/repairing-one-object.md.
  @Option(
      names = "--due-alarms",
      paramLabel = "ring|drop",
      description = "With --object: what becomes of its alarms whose time has passed since.")
  private DueAlarms dueAlarms;

  // Takes an object from a history that this cluster has not been through. Off because a call or
  // message that is in that state would apply again. Give it once no client repeats such calls. See
  // journal/bugs/object-from-a-later-backup-applies-a-key-twice.md.
  @Option(
      names = "--forget-keys",
      description =
          "With --object: accepts a backup whose idempotency keys and messages this cluster does not know. Their repeats apply again.")
  private boolean forgetsKeys;

  // Skips the comparison of the past's shapes with the code. Off because a value could then be
  // misread. Give it if the objects have no value of the shape that the command names. See
  // journal/bugs/restored-object-is-misread.md.
  @Option(
      names = "--forget-shapes",
      description =
          "With --object: accepts values that may have a shape which the deployed code does not read, and databases that have had other migrations.")
  private boolean forgetsShapes;

  @FunctionalInterface
  private interface Past {
    StateTable withRegistry() throws BackupException, IOException, InterruptedException;
  }

  boolean isGiven() {
    return !objects.isEmpty() || list != null || type != null;
  }

  /** What is wrong with the options, if anything is. */
  Optional<String> mistake(boolean hasMoment) {
    String mistake = null;
    if (forgetsKeys && !isGiven()) {
      mistake = "--forget-keys goes only with --object.";
    } else if (forgetsShapes && !isGiven()) {
      mistake = "--forget-shapes goes only with --object.";
    } else if (dueAlarms != null && !isGiven()) {
      mistake = "--due-alarms goes only with --object.";
    } else if (!Stream.concat(objects.stream(), Stream.ofNullable(copy))
        .allMatch(ObjectsCommand::isName)) {
      mistake = "Name the object as TYPE/NAME.";
    } else if (type != null && (!hasMoment || !objects.isEmpty() || list != null)) {
      mistake = "--type needs --at, and goes neither with --object nor with --objects-from.";
    } else if (type != null && !Selection.isType(type)) {
      mistake = "--type takes the name of a type.";
    } else if (copy != null && (objects.size() != 1 || list != null)) {
      mistake = "--as goes with exactly one --object.";
    } else if (copy != null
        && (objects.contains(copy) || !typeOf(copy).equals(typeOf(objects.iterator().next())))) {
      mistake = "--as takes another name of the same type.";
    }
    return Optional.ofNullable(mistake);
  }

  private static boolean isName(String object) {
    return object.matches("(?s)[^/]+/.+");
  }

  private static String typeOf(String object) {
    return ObjectNames.typeOf(object);
  }

  void restoreFrom(BackupReader backup, ClusterOptions options, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    readList();
    StateTable states = StateTable.of(backup, Selection.of(objects).withRegistry(), scratch);
    System.out.println("The backup is sound: " + backup.manifest().summary() + ".");
    var restorer = new ObjectRestorer(states, dueAlarms, forgetsKeys, scratch);
    RestoreClient edges = options.connectToEdges();
    var live = new LiveRestore(restorer, edges, System.out::println);
    try {
      List<String> stateless = statelessAmong(objects, restorer);
      if (!stateless.isEmpty()) {
        throw new BackupException(
            "%s has no state in this backup, so nothing was changed"
                .formatted(LiveRestore.some(stateless)));
      }
      requireReadable(states, () -> states, /* isWithoutCode= */ false, edges);
      run(live);
    } finally {
      tellWhatIsLeft(live);
    }
  }

  void restoreFrom(BackupStorage place, MomentOptions when, ClusterOptions options, Scratch scratch)
      throws BackupException, IOException, InterruptedException {
    readList();
    RestoreClient edges = options.connectToEdges();
    String cluster = ClusterOptions.idOf(edges);
    Archive archive = when.archiveIn(place, Optional.of(cluster));
    Moment moment = when.momentIn(archive);
    Optional<Archive> own =
        Archive.clustersIn(place).contains(cluster)
            ? Optional.of(Archive.of(place, cluster))
            : Optional.empty();
    Selection wanted = type != null ? Selection.ofType(Optional.of(type)) : Selection.of(objects);
    StateTable states = StateTable.of(moment, wanted, scratch);
    var restorer = new ObjectRestorer(states, dueAlarms, forgetsKeys, scratch);
    var present = new Present(own, edges, scratch);
    var runs = new RestoreRuns(states.manifest().id(), type != null ? Set.of(type) : objects);
    if (type != null) {
      objects.addAll(present.changedSince(moment, states, wanted, runs));
      objects.removeAll(Set.copyOf(erasedAmongObjects(moment, states)));
      archive.noteOnPlacesNotGiven().ifPresent(System.out::println);
    }
    List<String> erased = erasedAmongObjects(moment, states);
    if (!erased.isEmpty()) {
      throw new BackupException(
          "%s has been erased since then, so nothing was changed"
              .formatted(LiveRestore.some(erased)));
    }
    List<String> stateless = statelessAmong(objects, restorer);
    if (copy != null && !stateless.isEmpty()) {
      throw new BackupException(
          "%s had no state at %s, so nothing was changed"
              .formatted(LiveRestore.some(stateless), Times.instant(moment.time())));
    } else if (type == null) {
      requireKnown(stateless, states, present);
    } else {
      System.out.printf(
          "%d objects of the type have changed since then, and %d of those had no state.%n",
          objects.size(), stateless.size());
    }
    requireReadable(
        states,
        () -> StateTable.of(moment, Selection.of(Set.of(RegistryCalls.OBJECT)), scratch),
        archive.lacksClustersOwnPlace(),
        edges);
    var live = new LiveRestore(restorer, edges, System.out::println);
    if (copy == null && own.isPresent()) {
      if (type == null) {
        runs.askEach(objects, edges);
      }
      runAndTellUndo(live, own.get(), runs, edges);
    } else {
      if (copy == null) {
        System.out.println(
            "This cluster keeps no history in this place, so no moment there undoes this.");
      }
      try {
        run(live);
      } finally {
        tellWhatIsLeft(live);
      }
    }
  }

  private List<String> erasedAmongObjects(Moment moment, StateTable states) throws IOException {
    List<String> erased = new ArrayList<>();
    for (String object : objects) {
      if (moment.isErased(object, states.object(object).lease().getErasures())) {
        erased.add(object);
      }
    }
    return erased;
  }

  /**
   * A restore must also work during an upgrade, and if the history of the code's shard has a gap.
   */
  private void requireReadable(
      StateTable states, Past past, boolean isWithoutCode, RestoreClient edges)
      throws BackupException, IOException, InterruptedException {
    if (forgetsShapes) {
      return;
    }
    List<TypeFields> running;
    try {
      running = TargetTypes.runningIn(edges);
    } catch (BackupException e) {
      tellThatNothingIsCompared(e);
      return;
    }
    if (isWithoutCode) {
      requireNoFields(running);
      return;
    }
    StateTable registry;
    try {
      registry = past.withRegistry();
    } catch (BackupException e) {
      tellThatNothingIsCompared(e);
      return;
    }
    PastMigrations migrations = PastMigrations.of(registry, running);
    for (String object : objects) {
      migrations.requireUsable(object, states);
    }
    PastShapes shapes;
    try {
      shapes = PastShapes.of(registry, running);
    } catch (BackupException e) {
      tellThatNothingIsCompared(e);
      return;
    }
    for (String object : objects) {
      shapes.requireReadable(object, states);
    }
  }

  private static void tellThatNothingIsCompared(BackupException why) {
    System.out.printf("The values' shapes are not compared with the code: %s.%n", why.getMessage());
  }

  private void requireNoFields(List<TypeFields> running) throws BackupException {
    Set<String> types = objects.stream().map(ObjectsCommand::typeOf).collect(Collectors.toSet());
    if (running.stream()
        .filter(it -> types.contains(it.type()))
        .anyMatch(it -> !it.fields().isEmpty() || !it.migrations().isEmpty())) {
      throw new BackupException(
          "a jurisdiction's place has no record of the values' shapes, so nothing was changed. Give"
              + " the cluster's own place, and this one with --place-of. Or give --forget-shapes if"
              + " no deploy has forgotten a shape since then");
    }
  }

  private void runAndTellUndo(LiveRestore live, Archive own, RestoreRuns runs, RestoreClient edges)
      throws BackupException, IOException, InterruptedException {
    long now = own.end();
    RestoreRun run = runs.unfinishedOrNew(now);
    Set<String> all = new LinkedHashSet<>(runs.objectsOf(run));
    if (!all.isEmpty()) {
      System.out.printf(
          "Taking up the run of this command that began after %s, and did not end.%n",
          Times.instant(run.getBeganAfter()));
    }
    Set<String> earlier = Set.copyOf(all);
    all.addAll(objects);
    live.belongTo(run);
    try {
      run(live);
    } finally {
      tellWhatIsLeft(live);
      if (!live.done().isEmpty() || !earlier.isEmpty()) {
        new Undo(own, run, live.id())
            .describe(all, live.done(), runs.decidedObjectsOf(run))
            .forEach(System.out::println);
      }
    }
    RestoreRuns.end(run, all, edges);
  }

  private void run(LiveRestore live) throws BackupException, IOException, InterruptedException {
    if (copy != null) {
      live.copy(objects.iterator().next(), copy);
    } else {
      live.restore(List.copyOf(objects));
    }
  }

  private void tellWhatIsLeft(LiveRestore live) {
    List<String> left = objects.stream().filter(it -> !live.done().contains(it)).toList();
    if (!left.isEmpty() && objects.size() > 1) {
      System.err.println("tenure restore: still to be restored: " + LiveRestore.some(left));
    }
  }

  private void readList() throws BackupException {
    if (list == null) {
      return;
    }
    List<String> lines;
    try {
      lines = Files.readString(list).replaceFirst("^\uFEFF", "").lines().toList();
    } catch (IOException e) {
      throw new BackupException("cannot read %s: %s".formatted(list, e));
    }
    for (int i = 0; i < lines.size(); i++) {
      if (isName(lines.get(i))) {
        objects.add(lines.get(i));
      } else if (!lines.get(i).isBlank()) {
        throw new BackupException("line %d of %s is not TYPE/NAME".formatted(i + 1, list));
      }
    }
    if (objects.isEmpty()) {
      throw new BackupException(list + " names no object");
    }
  }

  /** It checks the alarms of all objects too, before any is changed. */
  private List<String> statelessAmong(Set<String> some, ObjectRestorer restorer)
      throws BackupException, IOException {
    List<String> stateless = new ArrayList<>();
    for (String object : some) {
      if (!restorer.check(object, copy != null)) {
        stateless.add(object);
      }
    }
    return stateless;
  }

  /**
   * An object that had no state is deleted. That must not happen to one whose history lies
   * elsewhere, and a misspelt name must not pass for a success.
   */
  private static void requireKnown(List<String> stateless, StateTable then, Present present)
      throws BackupException, IOException, InterruptedException {
    Set<String> unborn = new LinkedHashSet<>();
    for (String object : stateless) {
      if (then.object(object).lease().getSequence() == 0) {
        unborn.add(object);
      }
    }
    if (!unborn.isEmpty()) {
      StateTable now = present.of(Selection.of(unborn));
      for (String object : unborn) {
        if (now.object(object).lease().getSequence() == 0) {
          throw new BackupException(
              "the archive has no history of %s, so nothing was changed"
                  .formatted(LiveRestore.printable(object)));
        }
      }
    }
  }
}
