package io.tenure.host.outbox;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.flow.BackgroundWindow;
import io.tenure.host.calls.SpentAnswers;
import io.tenure.host.turn.Cancellations;
import io.tenure.host.turn.Messaging;
import io.tenure.host.turn.OutboxAllowance;
import io.tenure.host.turn.OutboxRows;
import io.tenure.host.turn.Turn;
import io.tenure.host.turn.TurnPlan;
import io.tenure.legacy.ParkedLetters;
import io.tenure.payload.StreamCalls;
import io.tenure.runtime.ObjectType;
import io.tenure.runtime.outgoing.Outgoing;
import io.tenure.wire.Call;
import io.tenure.wire.ChannelPosition;
import io.tenure.wire.Commit;
import io.tenure.wire.IdSecret;
import io.tenure.wire.OutboxHead;
import io.tenure.wire.OutboxItem;
import io.tenure.wire.OutboxWakes;
import io.tenure.wire.Reply;
import io.tenure.wire.Status;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Works off one object's outbox: a transactional outbox, in the usual sense. An activation has one
 * only while its outbox is not empty.
 *
 * <p>It learns of items only by reading them in a turn of its own, and acts on them only when that
 * turn's reply has passed the output gate. So nothing leaves before it is durable, and a new owner
 * takes over by the same path as the old one started.
 *
 * <p>The head of the outbox holds a time at which the shard will wake the object, as for an alarm.
 * A living owner keeps putting that time off, so it passes only if the owner has gone.
 */
public final class OutboxDispatcher {
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration STANDSTILL = Duration.ofSeconds(10);

  /** The wake-up is put off by a tenth of the time without progress, but at least by this. */
  private static final long SOONEST_WAKE_MILLIS = 3_000;

  /** Senders in a long line put it off further, so that together they seldom have to. */
  private static final long WAKE_MILLIS_PER_SENDER = 5;

  /** Each new receiver may need a load, and the object's calls wait meanwhile. */
  private static final int ITEMS_PER_TURN = 64;

  /** What a turn has loaded cannot be evicted until it has run. */
  private static final int BYTES_PER_TURN = 1 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 400;

  final Context context;
  final Messaging messaging;
  final Payloads payloads = new Payloads(this);
  final DeadLetterIntake deadLetters = new DeadLetterIntake(this);

  private final OutboxOwner activation;
  private final EffectRunner effects;
  private final Releases releases;
  private final ItemWindows itemWindows;
  private final Map<String, Channel> channels = new HashMap<>();

  /** By the keys of their effects. */
  private final Map<String, ResponseStream> streams = new HashMap<>(0);

  private final Set<Channel> withConfirmed = new LinkedHashSet<>();
  private final ArrayDeque<Channel> awaitingRound = new ArrayDeque<>(1);
  private final List<Runnable> awaitingBookkeeping = new ArrayList<>(0);
  private List<Runnable> awaitingSave = new ArrayList<>(0);

  /** The rounds that may be open, each to another receiver. */
  private final BackgroundWindow window = new BackgroundWindow();

  private int rounds;
  private boolean isBookkeepingRequested;
  private boolean wasBookkeepingRefused;
  private boolean hasUnreadItems;
  private boolean hasJustReadAgain;
  private volatile boolean hasPromisedToCancel;

  /** The items up to these numbers have been read, and are known to be durable. */
  private long readThrough;

  private long durableThrough;
  private int heldItems;
  private int heldEffects;
  private int heldBytes;
  private int streamBytes;
  private double fill;
  private long wakeMillis;
  private long progressNanos;
  private long changedNanos;

  public OutboxDispatcher(OutboxOwner activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
    this.messaging = activation.tenancy().messaging();

    this.effects = new EffectRunner(this);
    this.releases = new Releases(this, activation.tenancy());
    this.itemWindows = new ItemWindows(messaging::hasRoomForItems);
    this.progressNanos = context.nanoTime();
    this.changedNanos = progressNanos;
    requestBookkeeping();
    context.loop().after(TICK.toNanos(), this::tick);
  }

  /** Adds the rows for what a turn has sent or started, just before that turn commits. */
  public void append(Turn turn) {
    // A clock that is behind must not cut a message's wait for another jar short.
    long sentMillis = Math.max(shardMillis(), context.loop().wallMillis());
    ObjectType type = type();
    for (Outgoing item : turn.posted()) {
      append(turn, OutboxRows.rowFor(item, turn.stage(), type, sentMillis));
    }
    for (String effectKey : turn.streamedEffects()) {
      streams.put(effectKey, new ResponseStream(this));
    }
  }

  /** Returns false if the response is not to be had, or has another reader. */
  public boolean take(StreamCalls.Credit credit) {
    ResponseStream stream = streams.get(credit.effectKey());
    return stream != null && stream.take(credit);
  }

  /** Null unless this effect writes a response that somebody may read. */
  ResponseStream streamOf(OutboxItem effect) {
    return streams.isEmpty() ? null : streams.get(effect.getEffectKey());
  }

  /**
   * Adds a dead letter's item as a new one. It expects no hook, and does not wait for another jar,
   * so if it fails again it holds nothing up. An effect keeps its key, since its service may have
   * acted.
   */
  void appendAgain(Turn turn, OutboxItem failed) {
    append(turn, failed.toBuilder().clearStage().clearWaitsForJarUntilMillis());
  }

  boolean hasLettersToMove(Turn turn) {
    if (!ParkedLetters.mayAwaitMoving(context.layout().map())) {
      return false;
    }
    var rows = new OutboxRows(turn);
    OutboxHead head = rows.head();
    return rows.items(head.getEmptyAtNumber(), head.getLastNumber(), head.getItems()).stream()
        .anyMatch(ParkedLetters::includes);
  }

  public void append(Turn turn, OutboxItem.Builder row) {
    row.setHasChainedKeys(true).setHasNamedKeys(true);
    row.setHasNewIds(IdSecret.hasNewHalf(context.layout().map()));
    wakeMillis = new OutboxRows(turn).append(row, epoch(), nextWakeMillis());
    changedNanos = context.nanoTime();
    requestBookkeeping();
  }

  /**
   * Stops the effects that this commit cancels. That need not wait until it is durable: if it is
   * lost, so is this owner, and the next one runs them again. Later items are read with their
   * marks.
   */
  public void committing(Commit commit) {
    Cancellations.forEachIn(commit, readThrough, effects::cancel);
  }

  /**
   * Takes note of what the object has promised to apply as a callee, which is empty once it is
   * free. No effect starts while that cancels one, since the root may confirm the cancelling to its
   * client long before its verdict comes.
   */
  public void promised(Commit prepared) {
    List<Long> cancelled = new ArrayList<>(0);
    Cancellations.forEachIn(prepared, readThrough, cancelled::add);
    hasPromisedToCancel = !cancelled.isEmpty();
  }

  /** Roughly how much memory it takes. */
  public int bytes() {
    return heldBytes + (int) payloads.bytes() + streamBytes;
  }

  /**
   * Whether it has only messages, none of which has got through for a while. Nothing is lost if the
   * host then lets the object go, since the shard wakes it again for the next attempt.
   */
  public boolean onlyWaitsForReceivers() {
    return heldEffects == 0
        && streams.isEmpty()
        && context.nanoTime() - progressNanos > TICK.toNanos();
  }

  /** Whether no item has come or gone for so long that the items may be waiting for each other. */
  public boolean isAtStandstill() {
    return context.nanoTime() - changedNanos > STANDSTILL.toNanos();
  }

  /** The activation has ended. */
  public void close() {
    effects.stopAll();
    channels.values().forEach(Channel::close);
    streams.values().forEach(ResponseStream::abandon);
    payloads.close();
    messaging.pendingItems -= heldItems;
    messaging.pendingItemBytes -= heldBytes;
  }

  String object() {
    return activation.object();
  }

  long epoch() {
    return activation.epoch();
  }

  ObjectType type() {
    return activation.type();
  }

  boolean mayRunCode() {
    return !activation.tenancy().holdsSavedWork()
        && activation.mayRunCode()
        && !hasPromisedToCancel;
  }

  /** Any thread may ask. */
  boolean hasPromisedToCancel() {
    return hasPromisedToCancel;
  }

  boolean isClosed() {
    return activation.isClosed();
  }

  /** Any thread may ask. */
  boolean hasLease() {
    return activation.tenancy().isValid();
  }

  boolean isOwner() {
    return !isClosed() && hasLease();
  }

  /** A backup holds messages back for a moment. It has no reason to hold or interrupt effects. */
  boolean maySend() {
    return isOwner()
        && !activation.tenancy().holdsMessages()
        && !activation.tenancy().holdsSavedMessages();
  }

  /** How full the stored outbox was at the last bookkeeping, which follows every addition. */
  double fill() {
    return fill;
  }

  boolean isDurable(OutboxItem item) {
    return item.getId().getNumber() <= durableThrough;
  }

  /** The item has left the stored outbox. */
  void forget(OutboxItem item) {
    count(item, -1);
    itemWindows.release(item);

    payloads.drop(item);
    progressNanos = context.nanoTime();
    changedNanos = progressNanos;
    readOn();
  }

  private void count(OutboxItem item, int change) {
    heldItems += change;
    heldEffects += item.getReceiver().isEmpty() && !ParkedLetters.includes(item) ? change : 0;
    int changeBytes = change * (item.getSerializedSize() + ITEM_OVERHEAD_BYTES);
    heldBytes += changeBytes;
    messaging.pendingItems += change;
    messaging.pendingItemBytes += changeBytes;
  }

  private void readOn() {
    if ((hasUnreadItems && itemWindows.mayReadNewItems())
        || itemWindows.firstToReadAgain().isPresent()) {
      requestBookkeeping();
    }
  }

  private int itemsToRead(OutboxHead head) {
    long averageBytes = Math.max(0, head.getBytes()) / Math.max(1, head.getItems());
    return wasBookkeepingRefused
        ? 1
        : Math.clamp(BYTES_PER_TURN / (averageBytes + 1), 1, ITEMS_PER_TURN);
  }

  void requestRound(Channel channel) {
    awaitingRound.add(channel);
    startRounds();
  }

  void roundEnded(long tookNanos) {
    window.ended(tookNanos);
    rounds--;
    startRounds();
  }

  private void startRounds() {
    for (; !awaitingRound.isEmpty() && window.hasRoomBeside(rounds) && !isClosed(); rounds++) {
      awaitingRound.remove().startRound();
    }
  }

  void confirmed(Channel channel) {
    withConfirmed.add(channel);
    requestBookkeeping();
  }

  /** Runs the task once the next bookkeeping is durable, which no replaced owner's ever is. */
  void onceConfirmationsAreSaved(Runnable task) {
    awaitingSave.add(task);
  }

  void dropIfEmpty(Channel channel) {
    if (channel.isEmpty()) {
      channels.remove(channel.receiver);
    }
  }

  /** Runs the task once all confirmations and events so far have had their turn. */
  void afterBookkeeping(Runnable task) {
    if (isBookkeepingRequested) {
      awaitingBookkeeping.add(task);
    } else {
      task.run();
    }
  }

  void requestBookkeeping() {
    if (!isBookkeepingRequested) {
      isBookkeepingRequested = true;
      context.loop().execute(() -> new Bookkeeping().enqueue());
    }
  }

  /** Queues a turn behind the object's calls. Nobody hears of it once the activation has ended. */
  void enqueue(String method, TurnPlan plan, Consumer<Reply.Builder> then) {
    if (isClosed()) {
      return;
    }
    Consumer<Reply.Builder> replier =
        reply ->
            context
                .loop()
                .execute(
                    () -> {
                      if (!isClosed()) {
                        then.accept(reply);
                      }
                    });
    activation.markUsed();
    Call call = Call.newBuilder().setObject(object()).setMethod(method).build();
    activation.enqueue(call, plan, replier);
  }

  private void tick() {
    if (isClosed()) {
      return;
    }
    readOn();
    tickStreams();
    if (heldItems == 0 && !isBookkeepingRequested && streams.isEmpty()) {
      activation.outboxEmptied();
      return;
    }
    if (needsNewWake() && (heldItems > 0 || streams.isEmpty())) {
      requestBookkeeping();
    }
    effects.tick();
    deadLetters.tick();
    releases.tick();
    context.loop().after(TICK.toNanos(), this::tick);
  }

  private void tickStreams() {
    long bytes = 0;
    for (ResponseStream stream : streams.values()) {
      stream.tick();
      bytes += stream.bytes();
    }
    streams.values().removeIf(ResponseStream::isOver);
    streamBytes = (int) Math.min(bytes, Integer.MAX_VALUE / 2);
  }

  /** Whether the wake-up is near, or was set by a clock that is ahead. */
  private boolean needsNewWake() {
    long leftMillis = wakeMillis - shardMillis();
    return leftMillis < SOONEST_WAKE_MILLIS / 2 || leftMillis > OutboxWakes.MOST_KEPT_MILLIS;
  }

  private long nextWakeMillis() {
    long stalledMillis = NANOSECONDS.toMillis(context.nanoTime() - progressNanos);
    return shardMillis()
        + Math.clamp(stalledMillis / 10, SOONEST_WAKE_MILLIS, OutboxWakes.LATEST_MILLIS);
  }

  /** It is 0 unless the outbox has nothing to do but wait behind other senders. */
  private long millisInLine() {
    if (heldEffects > 0 || hasUnreadItems) {
      return 0;
    }
    int crowd = channels.values().stream().mapToInt(Channel::crowd).min().orElse(0);
    return Math.min(crowd * WAKE_MILLIS_PER_SENDER, OutboxWakes.LATEST_MILLIS);
  }

  long shardMillis() {
    return activation.shardMillis();
  }

  private static boolean isMessage(OutboxItem item) {
    return !item.getReceiver().isEmpty() && !SpentAnswers.areIn(item);
  }

  /** A client chose the names, so they must not be able to start a line of the log. */
  static String printable(String text) {
    return text.replaceAll("\\p{Cntrl}", "?");
  }

  /**
   * A turn that runs none of the object's code. It reads new items, removes confirmed messages,
   * emits the events of effects, and puts off the wake-up.
   */
  private final class Bookkeeping implements TurnPlan {
    /** Null until the turn has run. */
    private List<OutboxItem> read;

    private List<ByteString> events;
    private List<Runnable> onceSaved;

    void enqueue() {
      OutboxDispatcher.this.enqueue("outbox()", this, _ -> ended());
    }

    @Override
    public Reply.Builder prepare(Turn turn) {
      var rows = new OutboxRows(turn);
      OutboxHead head = rows.head();
      // New items take turns with those that were passed over.
      OptionalLong again =
          hasJustReadAgain && readThrough < head.getLastNumber()
              ? OptionalLong.empty()
              : itemWindows.firstToReadAgain();
      long first = again.orElse(Math.max(readThrough, head.getEmptyAtNumber()) + 1);
      long end = again.isPresent() ? readThrough : head.getLastNumber();
      int limit = again.isPresent() || itemWindows.mayReadNewItems() ? itemsToRead(head) : 0;
      List<OutboxItem> items = rows.items(first - 1, end, limit);
      Map<String, ChannelPosition> positions = new HashMap<>();
      for (OutboxItem item : items) {
        if (isMessage(item) && !channels.containsKey(item.getReceiver())) {
          positions.computeIfAbsent(item.getReceiver(), rows::sentTo);
        }
      }
      // Everything has been read, so the turn can no longer be cut short.
      isBookkeepingRequested = false;
      hasJustReadAgain = again.isPresent();
      if (limit > 0) {
        long last = items.size() < limit ? end : items.getLast().getId().getNumber();
        take(
            again.isPresent()
                ? itemWindows.takeAgain(items, first, last, last == end)
                : itemWindows.takeNew(items),
            positions);
        readThrough = again.isPresent() ? readThrough : last;
      }
      hasUnreadItems = readThrough < head.getLastNumber();
      write(turn, rows);
      readOn();
      awaitingBookkeeping.forEach(context.loop()::execute);
      awaitingBookkeeping.clear();
      return Reply.newBuilder().setStatus(Status.OK);
    }

    private void take(List<OutboxItem> items, Map<String, ChannelPosition> positions) {
      read = items.stream().map(payloads::takeFrom).toList();

      for (OutboxItem item : read) {
        count(item, 1);
        if (isMessage(item)) {
          channels
              .computeIfAbsent(
                  item.getReceiver(),
                  it -> new Channel(OutboxDispatcher.this, it, positions.get(it)))
              .add(item);
        }
      }
    }

    private void write(Turn turn, OutboxRows rows) {
      for (Channel channel : withConfirmed) {
        channel.removeConfirmed(rows);
        dropIfEmpty(channel);
      }
      withConfirmed.clear();
      onceSaved = awaitingSave;
      awaitingSave = new ArrayList<>(0);
      events = effects.takeEvents();
      events.forEach(turn::emit);
      OutboxHead head = rows.head();
      fill = OutboxAllowance.fillOf(head);
      wakeMillis = head.getWakeMillis();
      if (head.getItems() > 0 && needsNewWake()) {
        wakeMillis = Math.max(nextWakeMillis(), shardMillis() + millisInLine());
        rows.putHead(head.toBuilder().setWakeMillis(wakeMillis));
      }
    }

    /** Either it was turned away, or it has run and all that it saw is durable. */
    private void ended() {
      wasBookkeepingRefused = read == null;
      if (read == null) {
        context.loop().after(TICK.toNanos(), this::enqueue);
        return;
      }
      effects.saved(events);
      onceSaved.forEach(Runnable::run);
      if (!read.isEmpty()) {
        durableThrough = Math.max(durableThrough, read.getLast().getId().getNumber());
      }
      for (OutboxItem item : read) {
        if (ParkedLetters.includes(item)) {
          deadLetters.addParked(item);
        } else if (SpentAnswers.areIn(item)) {
          releases.add(item);
        } else if (item.getReceiver().isEmpty()) {
          effects.add(item);
        } else if (channels.containsKey(item.getReceiver())) {
          channels.get(item.getReceiver()).resume();
        }
      }
    }
  }
}
