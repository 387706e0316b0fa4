package io.tenure.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.api.spi.JsonMapping;
import io.tenure.edge.Event;
import io.tenure.edge.Result;
import io.tenure.edge.Subscriber;
import io.tenure.edge.rooms.RoomMember;
import io.tenure.loop.Loop;
import io.tenure.wire.CallerInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** A socket on a {@link Club}. It fails the test if it is told anything before it is admitted. */
final class Guest implements Subscriber {
  final String password;
  final List<String> messages = new ArrayList<>();

  /** For each time that it was told of missed messages, how many it had got by then. */
  final List<Integer> missedAfter = new ArrayList<>();

  final RoomMember seat;
  final List<Long> resets = new ArrayList<>();
  int events;
  boolean isReady = true;
  boolean isAdmitted;
  boolean isStranded;
  Result refusal;

  private final SimNode edge;
  private final Loop process;
  private final CallerInfo caller;

  Guest(SimCluster cluster, SimNode edge, String object, String password) {
    this(cluster, edge, object, password, CallerInfo.getDefaultInstance());
  }

  Guest(SimCluster cluster, SimNode edge, String object, String password, CallerInfo caller) {
    this.caller = caller;
    this.edge = edge;
    this.process = edge.loop();
    this.password = password;
    this.seat = cluster.laneOf(edge).join(object, "a", OptionalLong.of(0), this);
  }

  boolean canCall() {
    return isAdmitted && refusal == null && edge.isRunning() && process.equals(edge.loop());
  }

  void call(String method, Map<String, ?> arguments, Consumer<Result> then) {
    call(method, arguments, "", then);
  }

  void call(String method, Map<String, ?> arguments, String key, Consumer<Result> then) {
    seat.call(
        method, ByteString.copyFrom(JsonMapping.VALUES.writeValueAsBytes(arguments)), key, then);
  }

  @Override
  public CallerInfo caller() {
    return caller;
  }

  @Override
  public ByteString parameters() {
    return ByteString.copyFromUtf8("{\"password\":\"" + password + "\"}");
  }

  @Override
  public void joined(long number) {
    isAdmitted = true;
  }

  @Override
  public void refused(Result why) {
    refusal = why;
  }

  @Override
  public void expelled(Result why) {
    refusal = why;
    process.execute(seat::leave);
  }

  @Override
  public void message(ByteString json) {
    assertThat(isAdmitted).isTrue();
    messages.add(JsonMapping.VALUES.readValue(json.toByteArray(), String.class));
  }

  @Override
  public void missedMessages() {
    assertThat(isAdmitted).isTrue();
    missedAfter.add(messages.size());
  }

  @Override
  public void event(Event event) {
    events++;
    assertThat(isAdmitted).isTrue();
  }

  @Override
  public void reset(long number) {
    resets.add(number);
  }

  @Override
  public void stranded() {
    isStranded = true;
  }

  @Override
  public boolean isReady() {
    return isReady;
  }
}
