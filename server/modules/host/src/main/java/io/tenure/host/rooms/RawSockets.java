package io.tenure.host.rooms;

import com.google.protobuf.ByteString;
import io.tenure.cluster.Context;
import io.tenure.host.commit.OutputGate;
import io.tenure.host.rooms.RawStreams.Stream;
import io.tenure.host.turn.RawSocketRows;
import io.tenure.host.turn.Turn;
import io.tenure.runtime.InstanceLife;
import io.tenure.runtime.SocketOutput;
import io.tenure.wire.DirectMessage;
import io.tenure.wire.Events;
import io.tenure.wire.EventsFields;
import io.tenure.wire.RawBatches;
import io.tenure.wire.RawCalls;
import io.tenure.wire.Reply;
import io.tenure.wire.SocketIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * One object's raw sockets, on its host. It sends what turns have for them, and ends each stream
 * that has a gap, or whose lane stays away. {@link RawStreams} has the rule for a failover.
 */
public final class RawSockets {
  /** A lane may take as long as a failover to find a new owner. */
  private static final long GRACE_NANOS = Duration.ofSeconds(10).toNanos();

  /** It doubles each time, so that turns which come at any steady pace soon cost no commit. */
  private static final long FIRST_QUIET_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LONGEST_QUIET_NANOS = Duration.ofSeconds(64).toNanos();

  private record Parcel(Subscriptions.Id lane, long stream, ByteString batches) {}

  private final RoomOwner activation;
  private final Context context;
  private final RawStreams streams = new RawStreams();
  private final RawCloseHook closeHook;

  /** Its sockets never outlive this owner, so it need not say how far their streams have got. */
  private final boolean endsWithInstance;

  /** The streams for which the turn that is being committed has something. */
  private final List<Stream> touched = new ArrayList<>();

  /** What goes to lanes once that turn is saved. */
  private List<Parcel> parcels = List.of();

  private long quietNanos = FIRST_QUIET_NANOS;
  private long lastUnrecordedNanos;

  public RawSockets(RoomOwner activation) {
    this.activation = activation;
    this.context = activation.tenancy().context();
    this.closeHook = new RawCloseHook(activation, this::rowsOf);
    this.endsWithInstance = activation.type().instanceLife() == InstanceLife.KEPT;
    streams.isUnrecorded = endsWithInstance;
  }

  /** Takes over what earlier owners have left in this row. */
  public void recover(ByteString savedStreams) {
    if (!endsWithInstance) {
      streams.load(savedStreams);
    }
    streams.those(_ -> true).forEach(this::awaitReturnOf);
    closeHook.lookAtAllSockets();
  }

  /** Whether it has sockets, or has yet to tell the object of some that have closed. */
  public boolean isInUse() {
    return !streams.ids().isEmpty() || closeHook.isBusy();
  }

  public void showTo(Turn turn) {
    turn.showRawSockets(streams.ids());
  }

  RawSocketRows rowsOf(Turn turn) {
    return new RawSocketRows(turn, streams.ids());
  }

  boolean hasStream(long id) {
    return streams.get(id) != null;
  }

  void admitted(long id) {
    Stream stream = streams.get(id);
    if (stream != null) {
      stream.hasSockets = true;
    }
  }

  /** The turn marks it as closed. */
  void closing(long socket) {
    closeHook.add(socket);
  }

  /** Returns what the lane is told. The turn has to be committed. */
  ByteString resume(long id, RawCalls.Place reached, Subscriptions.Id lane, Turn turn) {
    Stream stream = streams.get(id);
    if (stream == null && reached.equals(RawCalls.Place.START)) {
      stream = streams.add(id);
      streams.saveIn(turn);
    }
    ByteString batches = stream == null ? null : stream.resumeAt(reached);
    if (batches == null) {
      end(id, turn);
      return RawBatches.END;
    }
    stream.lane = lane;
    return batches;
  }

  /** Its lane knows already, or has gone. The turn has to be committed. */
  void end(long id, Turn turn) {
    Stream stream = streams.get(id);
    if (stream != null) {
      streams.removeAll(List.of(stream));
      streams.saveIn(turn);
      closeHook.lookAtAllSockets();
    }
  }

  public void unsubscribed(Subscriptions.Id lane) {
    streams.those(stream -> lane.equals(stream.lane)).forEach(this::awaitReturnOf);
  }

  private void awaitReturnOf(Stream stream) {
    stream.lane = null;
    int absence = ++stream.absences;
    BooleanSupplier isAway = () -> stream.lane == null && stream.absences == absence;
    context
        .loop()
        .after(
            GRACE_NANOS,
            () ->
                Chore.run(
                    activation,
                    isAway,
                    turn -> {
                      if (stream.equals(streams.get(stream.id))) {
                        end(stream.id, turn);
                      }
                    }));
  }

  /** The object's instance has been discarded, and what it knew of its sockets with it. */
  public void instanceEnded() {
    if (endsWithInstance && !activation.isClosed()) {
      endAndTell(streams.those(stream -> stream.hasSockets));
    }
  }

  private void endAndTell(List<Stream> ended) {
    if (ended.isEmpty()) {
      return;
    }
    streams.removeAll(ended);
    closeHook.lookAtAllSockets();
    List<Parcel> notices =
        ended.stream()
            .filter(stream -> stream.lane != null)
            .map(stream -> new Parcel(stream.lane, stream.id, RawBatches.END))
            .toList();
    // Later, so that the socket whose turn is failing just now hears why first.
    context.loop().execute(() -> sendOnceSaved(notices));
  }

  /**
   * To be told of every turn before it is committed, and may add to the turn and to its reply.
   * {@link #committed} has to follow.
   *
   * @param own null unless the turn is for a raw socket
   * @param isKeyed whether the turn will be committed even if it has changed nothing
   * @return what the turn has for other sockets than raw ones
   */
  public List<SocketOutput> committing(
      Turn turn, RawCall own, boolean isKeyed, Reply.Builder reply) {
    List<SocketOutput> others = List.of();
    List<SocketOutput> outputs = turn.socketOutputs();
    for (int i = 0; i < outputs.size(); i++) {
      if (outputs.get(i) instanceof SocketOutput.Raw raw) {
        gather(raw);
      } else {
        others = others.isEmpty() ? new ArrayList<>() : others;
        others.add(outputs.get(i));
      }
    }
    boolean isAllInReply = numberBatches(own, reply);
    if (RawSocketRows.voidsStreams(turn)) {
      if (others.size() == outputs.size()) {
        // An operator has deleted the state, or a step's frames were lost with an earlier owner.
        endAndTell(streams.those(_ -> true));
      }
      streams.saveIn(turn);
    } else if (!touched.isEmpty()) {
      record(turn, isKeyed || turn.needsCommit(), isAllInReply);
    }
    touched.clear();
    return others;
  }

  private void gather(SocketOutput.Raw raw) {
    Stream stream = streams.get(raw.stream());
    if (stream != null) {
      if (stream.frames.isEmpty()) {
        touched.add(stream);
      }
      stream.frames = stream.frames.concat(raw.frame());
    }
    if (raw.closed() != 0) {
      closeHook.add(raw.closed());
    }
  }

  /** Returns whether the reply carries all that there is. */
  private boolean numberBatches(RawCall own, Reply.Builder reply) {
    boolean isAllInReply = true;
    for (int i = 0; i < touched.size(); i++) {
      Stream stream = touched.get(i);
      ByteString batch = stream.takeBatch(activation.epoch());
      if (batch != null && own != null && own.isOn(stream.id, stream.lane)) {
        reply.setValue(batch);
        continue;
      }
      isAllInReply = false;
      if (batch != null) {
        parcels = parcels.isEmpty() ? new ArrayList<>() : parcels;
        parcels.add(new Parcel(stream.lane, stream.id, batch));
      }
    }
    return isAllInReply;
  }

  private void record(Turn turn, boolean commits, boolean isAllInReply) {
    if (commits) {
      if (!streams.isUnrecorded) {
        streams.saveIn(turn);
      }
    } else if (!isAllInReply) {
      lastUnrecordedNanos = context.loop().passNanos();
      if (!streams.isUnrecorded) {
        streams.isUnrecorded = true;
        streams.saveIn(turn);
        context.loop().after(quietNanos, this::recordIfQuiet);
      }
    }
  }

  private void recordIfQuiet() {
    long leftNanos = lastUnrecordedNanos + quietNanos - context.nanoTime();
    if (leftNanos > 0 && !activation.isClosed()) {
      context.loop().after(leftNanos, this::recordIfQuiet);
    } else {
      quietNanos = Math.min(2 * quietNanos, LONGEST_QUIET_NANOS);
      Chore.run(
          activation,
          () -> streams.isUnrecorded,
          turn -> {
            streams.isUnrecorded = false;
            streams.saveIn(turn);
          });
    }
  }

  /** The turn's commit has been sent, if it has one. */
  public void committed() {
    if (!parcels.isEmpty()) {
      sendOnceSaved(parcels);
      parcels = List.of();
    }
  }

  private void sendOnceSaved(List<Parcel> all) {
    if (!activation.isClosed()) {
      activation.onceDurable(new Delivery(all));
    }
  }

  private final class Delivery implements OutputGate.Output {
    private final List<Parcel> all;

    Delivery(List<Parcel> all) {
      this.all = all;
    }

    /** Lanes share the bytes of a message that goes to several. */
    @Override
    public int bytes() {
      int most = 0;
      for (Parcel parcel : all) {
        most = Math.max(most, parcel.batches.size());
      }
      return most;
    }

    @Override
    public void send() {
      for (Parcel parcel : all) {
        DirectMessage.Builder message =
            DirectMessage.newBuilder()
                .addSockets(SocketIds.format(parcel.stream))
                .setPayload(parcel.batches)
                .setIsRaw(true);
        EventsFields.Builder events =
            EventsFields.newBuilder().setSubscription(parcel.lane.number()).addDirect(message);
        context.outbox().send(parcel.lane.edge(), Events.of(events));
      }
    }

    /**
     * Its subscriptions end with the tenancy, and the lanes then find out what they have missed.
     */
    @Override
    public void abandon() {}
  }
}
