package io.tenure.host;

import com.google.protobuf.Message;
import io.tenure.wire.Address;
import io.tenure.wire.Answer;
import io.tenure.wire.BatchResult;
import io.tenure.wire.Call;
import io.tenure.wire.ClaimAhead;
import io.tenure.wire.ClockReading;
import io.tenure.wire.Contested;
import io.tenure.wire.Ping;
import io.tenure.wire.Receiver;
import io.tenure.wire.Shares;
import io.tenure.wire.WakeUp;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;

/**
 * Puts several {@link Host}s behind one address, so that a process can use several cores. Each has
 * a loop and tenancies of its own, and a fixed share of the names. Any thread may call this.
 */
public record HostDispatcher(List<? extends Receiver> hosts, ResultRouter results)
    implements Receiver {
  /** One that hands every result and answer to all loops. */
  public HostDispatcher(List<? extends Receiver> hosts) {
    this(hosts, new ResultRouter(hosts.size()));
  }

  /** What names no object goes to all. It carries an id that only one of them knows. */
  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Call call -> hostOfShare(call.body().share()).receive(from, message);
      case ClaimAhead claim -> hostOf(claim.getObject()).receive(from, message);
      case Contested contested -> hostOf(contested.getObject()).receive(from, message);
      case WakeUp wakeUp -> hostOf(wakeUp.getObject()).receive(from, message);
      case ClockReading reading ->
          hostOfShare(Math.floorMod(reading.getShare(), Shares.COUNT)).receive(from, message);
      case Ping _ -> hosts.getFirst().receive(from, message);
      case BatchResult result -> tell(results.loopOf(from, result), from, message);
      case Answer answer -> tell(results.loopOf(answer), from, message);
      default -> tellAll(from, message);
    }
  }

  /** Each loop gets its calls together. Any other message keeps its place among them. */
  @Override
  public void receiveAll(Address from, List<Message> messages) {
    if (hosts.size() == 1) {
      hosts.getFirst().receiveAll(from, messages);
      return;
    }
    List<List<Message>> calls = new ArrayList<>(Collections.nCopies(hosts.size(), null));
    for (int i = 0; i < messages.size(); i++) {
      if (messages.get(i) instanceof Call call) {
        int loop = Shares.loopOf(call.body().share(), hosts.size());
        if (calls.get(loop) == null) {
          calls.set(loop, new ArrayList<>());
        }
        calls.get(loop).add(call);
      } else {
        passOn(from, calls);
        receive(from, messages.get(i));
      }
    }
    passOn(from, calls);
  }

  private void passOn(Address from, List<List<Message>> calls) {
    for (int loop = 0; loop < calls.size(); loop++) {
      List<Message> own = calls.set(loop, null);
      if (own != null) {
        hosts.get(loop).receiveAll(from, own);
      }
    }
  }

  private void tell(OptionalInt loop, Address from, Message message) {
    loop.ifPresentOrElse(it -> hosts.get(it).receive(from, message), () -> tellAll(from, message));
  }

  private void tellAll(Address from, Message message) {
    hosts.forEach(host -> host.receive(from, message));
  }

  @Override
  public void linkLost(String node) {
    hosts.forEach(host -> host.linkLost(node));
  }

  private Receiver hostOf(String object) {
    return hostOfShare(Shares.of(object));
  }

  private Receiver hostOfShare(int share) {
    return hosts.get(Shares.loopOf(share, hosts.size()));
  }
}
