package io.tenure.schedules.net;

import io.tenure.schedules.jvm.Scheduler;
import io.tenure.schedules.jvm.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.ToLongBiFunction;

/** Machines, known by the names of their processes, and the routes and ports between them. */
public final class Network {
  private static final long RESEND_SYN_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MOST_SYNS = 4;

  /** The server makes its channels itself, so this is how they find the network. */
  static Network instance;

  private record Listener(String machine, Consumer<Socket> accept) {}

  private final ToLongBiFunction<String, String> delaysNanos;
  private final Map<List<String>, Route> routes = new HashMap<>();
  private final Map<Integer, Listener> listeners = new HashMap<>();
  private final Map<String, List<Socket>> sockets = new HashMap<>();

  private Network(ToLongBiFunction<String, String> delaysNanos) {
    this.delaysNanos = delaysNanos;
  }

  /** Makes the one network of this JVM, with these one-way delays between machines. */
  public static Network install(ToLongBiFunction<String, String> delaysNanos) {
    instance = new Network(delaysNanos);
    return instance;
  }

  public Route route(String from, String to) {
    return routes.computeIfAbsent(
        List.of(from, to), _ -> new Route(delaysNanos.applyAsLong(from, to)));
  }

  /** Calls back with the socket, or with nothing if the port is closed or out of reach. */
  public void connect(String machine, int port, Consumer<Optional<Socket>> done) {
    sendSyn(Scheduler.currentProcess(), machine, port, MOST_SYNS, done);
  }

  /** The machine's process has ended, and its kernel closes its ports and connections. */
  public void closeAll(String machine) {
    listeners.values().removeIf(listener -> listener.machine.equals(machine));
    socketsOf(machine).forEach(Socket::close);
  }

  /** The machine has lost power, so its peers notice only silence. */
  public void dropAll(String machine) {
    socketsOf(machine).forEach(Socket::vanish);
    closeAll(machine);
  }

  public void resetConnections(String machine) {
    List.copyOf(socketsOf(machine)).forEach(Socket::reset);
  }

  void listen(int port, Consumer<Socket> accept) {
    listeners.put(port, new Listener(Scheduler.currentProcess().name(), accept));
  }

  private void sendSyn(
      SimulatedProcess caller,
      String machine,
      int port,
      int tries,
      Consumer<Optional<Socket>> done) {
    Listener listener = listeners.get(port);
    if (listener == null || tries == 0 || !caller.isAlive()) {
      done.accept(Optional.empty());
      return;
    }
    Route there = route(machine, listener.machine);
    Route back = route(listener.machine, machine);
    if (there.isCut() || back.isCut()) {
      Scheduler.after(RESEND_SYN_NANOS, () -> sendSyn(caller, machine, port, tries - 1, done));
      return;
    }
    Socket client = open(machine, there);
    Socket server = open(listener.machine, back);
    client.connectTo(server);
    Scheduler.after(there.delayNanos, () -> listener.accept.accept(server));
    Scheduler.after(there.delayNanos + back.delayNanos, () -> done.accept(Optional.of(client)));
  }

  private Socket open(String machine, Route route) {
    var socket = new Socket(route);
    socketsOf(machine).add(socket);
    return socket;
  }

  private List<Socket> socketsOf(String machine) {
    List<Socket> open = sockets.computeIfAbsent(machine, _ -> new ArrayList<>());
    open.removeIf(Socket::isClosed);
    return open;
  }
}
