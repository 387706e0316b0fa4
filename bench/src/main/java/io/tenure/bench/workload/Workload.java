package io.tenure.bench.workload;

import java.time.Duration;
import java.util.List;

/** The settings, checked and typed. {@code workloads/peak.properties} explains each. */
public record Workload(
    double rate,
    int clients,
    Times times,
    Census census,
    Mix mix,
    Shares shares,
    Popularity popularity,
    Traffic traffic,
    Rooms rooms,
    Content content,
    boolean opaqueKeys,
    int connections,
    Fault fault,
    List<Incident> incidents,
    boolean weigh) {

  public record Times(Duration warmUp, Duration measured, Duration timeout, Duration dormancyWait) {
    public Duration total() {
      return warmUp.plus(measured);
    }
  }

  public record Census(int named, int active, int filled) {
    public int dormant() {
      return named - active;
    }
  }

  /** Boards are the rest. */
  public record Mix(double counter, double chat) {}

  public record Shares(double write, double remote, double dormant, double fresh, double socket) {
    double warm() {
      return 1 - dormant - fresh;
    }
  }

  public record Rooms(int members, int smallest, int largest, double deliveries, int callers) {}

  public record Content(int medianBytes, int p99Bytes, int historyLimit, int boardShapes) {}

  /** {@code victim} is a node, a region, or empty. {@code at} counts from the warm-up's start. */
  public record Fault(
      String victim,
      Duration at,
      boolean silent,
      Duration notice,
      boolean scatters,
      Duration comeback,
      int connections) {
    public boolean isPlanned() {
      return !victim.isEmpty();
    }
  }

  public static Workload of(Settings settings) {
    if (settings.number("rate") == 0) {
      throw settings.bad("rate", "more than 0");
    }
    if (settings.number("clients") > 0 && settings.share("share.dormant") > 0) {
      throw settings.bad("share.dormant", "0 in a closed loop, which might use them all up");
    }
    if (settings.number("clients") > 0
        && (settings.share("surge.quiet") < 1 || settings.number("crowd.sockets") > 0)) {
      throw settings.bad("clients", "0 with surges or crowds, which follow the open loop's clock");
    }
    Census census = census(settings);
    return new Workload(
        settings.number("rate"),
        settings.count("clients", 0),
        times(settings),
        census,
        mix(settings),
        shares(settings),
        new Popularity(
            census.active(),
            settings.number("popularity.exponent"),
            settings.number("popularity.offset"),
            settings.number("popularity.drift"),
            settings.duration("popularity.shift")),
        Traffic.of(settings),
        rooms(settings),
        content(settings),
        settings.oneOf("keys", "uuid7", "opaque").equals("opaque"),
        settings.count("connections", 1),
        fault(settings),
        Incident.of(settings, fault(settings), times(settings)),
        settings.oneOf("weigh", "yes", "no").equals("yes"));
  }

  private static Fault fault(Settings settings) {
    Fault fault =
        new Fault(
            settings.text("kill"),
            settings.duration("warm-up").plus(settings.duration("kill.at")),
            settings.oneOf("kill.silently", "yes", "no").equals("yes"),
            settings.duration("kill.notice"),
            settings.oneOf("kill.refuge", "nearest", "all").equals("all"),
            settings.duration("faults.return"),
            settings.count("kill.connections", 1));
    if (fault.isPlanned() && fault.at().plusSeconds(1).compareTo(times(settings).total()) > 0) {
      throw settings.bad("kill.at", "at least a second less than the duration");
    }
    return fault;
  }

  private static Times times(Settings settings) {
    if (settings.duration("duration").isZero()) {
      throw settings.bad("duration", "more than 0");
    }
    return new Times(
        settings.duration("warm-up"),
        settings.duration("duration"),
        settings.duration("timeout"),
        settings.duration("dormancy-wait"));
  }

  private static Census census(Settings settings) {
    int active = settings.count("objects.active", 1);
    return new Census(
        settings.count("objects.named", active), active, settings.count("objects.filled", 0));
  }

  private static Mix mix(Settings settings) {
    double counter = settings.number("mix.counter");
    double chat = settings.number("mix.chat");
    double all = counter + chat + settings.number("mix.board");
    if (all == 0) {
      throw settings.bad("mix.counter", "more than 0 when there are no chats or boards");
    }
    return new Mix(counter / all, chat / all);
  }

  private static Shares shares(Settings settings) {
    Shares shares =
        new Shares(
            settings.share("share.write"),
            settings.share("share.remote"),
            settings.share("share.dormant"),
            settings.share("share.new"),
            settings.share("share.socket"));
    if (shares.dormant() + shares.fresh() > 1) {
      throw settings.bad("share.new", "at most what share.dormant leaves");
    }
    return shares;
  }

  private static Rooms rooms(Settings settings) {
    int smallest = settings.count("room.smallest", 1);
    return new Rooms(
        settings.count("sockets", 0),
        smallest,
        settings.count("room.largest", smallest),
        settings.number("deliveries"),
        settings.count("callers", 1));
  }

  private static Content content(Settings settings) {
    int medianBytes = settings.count("payload.median", 1);
    return new Content(
        medianBytes,
        settings.count("payload.p99", medianBytes),
        settings.count("history.limit", 1),
        settings.count("board.shapes", 1));
  }
}
