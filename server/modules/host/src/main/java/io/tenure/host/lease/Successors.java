package io.tenure.host.lease;

import io.tenure.cluster.Context;
import io.tenure.cluster.Layout;
import io.tenure.wire.Address;
import io.tenure.wire.Formats;
import io.tenure.wire.Group;
import io.tenure.wire.Ping;
import io.tenure.wire.Shares;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Asks the hosts to which this one's objects would go how they are. It follows a few shares down
 * their lines of succession as an edge would, past hosts that are silent or decline objects.
 */
final class Successors {
  private static final int SHARES_FOLLOWED = 8;

  /** A host that has not answered for so long is passed over. */
  private static final long SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A host that has been late counts as that late for so long, whatever it answers meanwhile. */
  private static final long LATENESS_LASTS_NANOS = Duration.ofSeconds(2).toNanos();

  /** Of one core. */
  private static final int LEAST_ROOM_PERCENT = 25;

  /** A write through another region goes there and back twice: as a call, and as a commit. */
  private static final int FURTHER_ROUND_TRIPS = 2;

  private record Path(int shard, int share) {}

  /** The answer is empty until the first has come. */
  private record Word(Optional<Ping> answer, long sinceNanos, Peak peak) {}

  /** The greatest lateness that a host has lately reported. */
  private record Peak(int lateMillis, long atNanos) {
    Peak after(Ping answer, long nowNanos) {
      boolean stands =
          answer.getLateMillis() < lateMillis && nowNanos - atNanos < LATENESS_LASTS_NANOS;
      return stands ? this : new Peak(answer.getLateMillis(), nowNanos);
    }
  }

  private final Context context;
  private final List<Path> paths = new ArrayList<>();
  private final Map<String, Word> words = new TreeMap<>();

  Successors(Context context) {
    this.context = context;
  }

  void ask() {
    paths.removeIf(path -> !context.layout().isShard(path.shard));
    List<Integer> shards = paths.size() < SHARES_FOLLOWED ? shardsServed() : List.of();
    while (!shards.isEmpty() && paths.size() < SHARES_FOLLOWED) {
      int shard = shards.get(context.random().nextInt(shards.size()));
      paths.add(new Path(shard, context.random().nextInt(Shares.COUNT)));
    }
    var unanswered = new Word(Optional.empty(), context.nanoTime(), new Peak(0, 0));
    successors().forEach(host -> words.putIfAbsent(host, unanswered));
    words.keySet().removeIf(host -> context.layout().node(host).isEmpty());
    words
        .keySet()
        .forEach(it -> context.outbox().send(Address.host(it), Ping.getDefaultInstance()));
  }

  void answered(String host, Ping answer) {
    long nowNanos = context.nanoTime();
    words.computeIfPresent(
        host,
        (_, last) -> new Word(Optional.of(answer), nowNanos, last.peak.after(answer, nowNanos)));
  }

  /** The next questions begin afresh. */
  void forget() {
    paths.clear();
    words.clear();
  }

  /** Whether any would take objects, however late it is. */
  boolean haveFitHost() {
    return successors().stream().anyMatch(host -> answerOf(host).isPresent());
  }

  boolean haveRoom() {
    return successors().stream()
        .anyMatch(host -> answerOf(host).filter(this::showsRoom).isPresent());
  }

  /** A host of the release before the sixth format reports no room, and says only if it is full. */
  private boolean showsRoom(Ping answer) {
    boolean mayBeOlder =
        context.layout().map().getFormat() < Formats.SIXTH
            && answer.getRoomPercent() == 0
            && answer.getLateMillis() == 0;
    return mayBeOlder ? !answer.getIsFull() : answer.getRoomPercent() >= LEAST_ROOM_PERCENT;
  }

  /** Whether most objects would wait less than so long there, with the distance. */
  boolean areQuickerThan(long nanos, boolean needsRoom) {
    long quicker =
        successors().stream().filter(host -> isQuickerThan(nanos, needsRoom, host)).count();
    return 2 * quicker > SHARES_FOLLOWED;
  }

  private boolean isQuickerThan(long nanos, boolean needsRoom, String host) {
    Layout layout = context.layout();
    long tripMillis = layout.roundTripMillis(context.self().getRegion(), layout.regionOf(host));
    long sparedMillis = Duration.ofNanos(nanos).toMillis() - FURTHER_ROUND_TRIPS * tripMillis;
    return answerOf(host)
        .filter(it -> !it.getIsFull() && (!needsRoom || showsRoom(it)))
        // With these objects it will be later than it is now.
        .filter(_ -> 2L * words.get(host).peak.lateMillis < sparedMillis)
        .isPresent();
  }

  /** One for each path that leads anywhere. */
  private List<String> successors() {
    return paths.stream()
        .filter(path -> context.layout().isShard(path.shard))
        .map(path -> context.layout().crew(path.shard).chooseForShare(path.share, this::mayFollow))
        .flatMap(Optional::stream)
        .toList();
  }

  private boolean mayFollow(String host) {
    Word word = words.get(host);
    boolean isOut =
        word != null
            && (context.nanoTime() - word.sinceNanos >= SILENCE_NANOS
                || word.answer.filter(Ping::getIsUnfit).isPresent());
    return !isOut && !host.equals(context.self().getId());
  }

  private Optional<Ping> answerOf(String host) {
    return Optional.ofNullable(words.get(host)).flatMap(Word::answer);
  }

  /** Its own, or if it is only a standby, those for which it stands by. */
  private List<Integer> shardsServed() {
    String self = context.self().getId();
    List<Integer> listed =
        context.layout().groups(Group.Kind.SHARD).stream()
            .filter(shard -> shard.getHostsList().contains(self))
            .map(Group::getId)
            .toList();
    List<Integer> own =
        listed.stream().filter(shard -> context.layout().crew(shard).isAtFront(self)).toList();
    return own.isEmpty() ? listed : own;
  }
}
