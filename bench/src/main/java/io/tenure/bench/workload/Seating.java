package io.tenure.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Which objects have sockets.
 *
 * <p>A socket is bound to one object, and hears all its events. So the <em>members</em> sit in a
 * band of rooms that is just popular enough to give the workload's deliveries. Those rooms get far
 * too few requests to carry the share that should come over sockets. That share goes to the most
 * popular objects, and those without members get <em>callers</em>.
 */
public final class Seating {
  /** One socket. */
  public record Seat(int object, int region, boolean member) {}

  private final Workload workload;
  private final Population population;
  private final List<Seat> seats = new ArrayList<>();
  private final int calledObjects;
  private final double socketChance;
  private final int[] firstSeat;
  private final int[] bandEnds;
  private final double deliveriesPerSecond;
  private final int[] crowdRooms;

  public Seating(Workload workload, Population population, RandomGenerator random) {
    this.workload = workload;
    this.population = population;
    double socketShare = workload.shares().socket();
    double ofWarm = Math.min(1, socketShare / workload.shares().warm());
    calledObjects = socketShare == 0 ? 0 : workload.popularity().rankAt(ofWarm) + 1;
    socketChance = ofWarm / workload.popularity().shareBefore(calledObjects);

    int[] sizes = roomSizes(workload.rooms(), random);
    int start = sizes.length == 0 ? 0 : findBandStart(sizes.length);
    int end = bandEnd(start, sizes.length);
    deliveriesPerSecond = sizes.length == 0 ? 0 : deliveriesPerSecond(start, end);
    bandEnds =
        IntStream.of(start, end, calledObjects, workload.census().active()).sorted().toArray();

    firstSeat = new int[Math.max(end, calledObjects) + 1];
    int nextRoom = 0;
    for (int object = 0; object < firstSeat.length - 1; object++) {
      if (object >= start && object < end && population.type(object).hasEvents()) {
        seat(object, sizes[nextRoom++], true);
      } else if (object < calledObjects) {
        seat(object, workload.rooms().callers(), false);
      }
      firstSeat[object + 1] = seats.size();
    }
    crowdRooms = findCrowdRooms();
  }

  /** The least popular rooms, one for each crowd as long as there are enough. */
  private int[] findCrowdRooms() {
    int crowds = workload.traffic().crowdsWithin(workload.times().total());
    int[] rooms =
        IntStream.iterate(workload.census().active() - 1, room -> room >= 0, room -> room - 1)
            .filter(room -> population.type(room).hasEvents())
            .limit(crowds)
            .toArray();
    if (crowds > 0 && rooms.length == 0) {
      throw new IllegalArgumentException(
          "a crowd needs an active chat or board, and there is none");
    }
    return rooms;
  }

  int roomOfCrowd(int crowd) {
    return crowdRooms[crowd % crowdRooms.length];
  }

  /** A socket that is not among {@link #seats}, since it comes and goes during the run. */
  public Seat inCrowd(int crowd, int member) {
    int room = roomOfCrowd(crowd);
    return new Seat(room, population.client(room, Population.evenDraw(member)), true);
  }

  private void seat(int object, int count, boolean member) {
    for (int i = 0; i < count; i++) {
      int region = population.client(object, Population.evenDraw(seats.size()));
      seats.add(new Seat(object, region, member));
    }
  }

  private static int[] roomSizes(Workload.Rooms rooms, RandomGenerator random) {
    IntStream.Builder sizes = IntStream.builder();
    for (int left = rooms.members(); left > 0; ) {
      int size = random.nextInt(rooms.smallest(), rooms.largest() + 1);
      size = Math.max(rooms.smallest(), Math.min(size, left));
      sizes.add(size);
      left -= size;
    }
    return sizes.build().toArray();
  }

  /** The least popular band that gives enough deliveries, or the most popular if none does. */
  private int findBandStart(int rooms) {
    if (bandEnd(0, rooms) < 0) {
      throw new IllegalArgumentException(
          "the sockets need %d active chats or boards, and there are fewer".formatted(rooms));
    }
    int low = 0;
    int high = workload.census().active();
    while (high - low > 1) {
      int middle = (low + high) >>> 1;
      int end = bandEnd(middle, rooms);
      if (end >= 0 && deliveriesPerSecond(middle, end) >= workload.rooms().deliveries()) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Where a band with so many rooms ends, or -1 if the active objects run out first. */
  private int bandEnd(int start, int rooms) {
    int end = start;
    for (int found = 0; found < rooms; end++) {
      if (end == workload.census().active()) {
        return -1;
      }
      found += population.type(end).hasEvents() ? 1 : 0;
    }
    return end;
  }

  private double deliveriesPerSecond(int start, int end) {
    double writes = workload.rate() * workload.shares().warm() * workload.shares().write();
    double share =
        workload.popularity().shareBefore(end) - workload.popularity().shareBefore(start);
    return writes * share / (end - start) * workload.rooms().members();
  }

  /** What the members can expect, which is less than was asked if no rooms are busy enough. */
  public double deliveriesPerSecond() {
    return deliveriesPerSecond;
  }

  public List<Seat> seats() {
    return seats;
  }

  /** Drift keeps each object within its band, or deliveries and the socket share would drift. */
  int objectAt(int rank, long elapsedNanos) {
    int band = 0;
    while (rank >= bandEnds[band]) {
      band++;
    }
    int start = band == 0 ? 0 : bandEnds[band - 1];
    return workload.popularity().objectAt(rank, start, bandEnds[band], elapsedNanos);
  }

  /** The seat that a request to this object comes from, or {@link Request#OVER_HTTP}. */
  int draw(int object, RandomGenerator random) {
    return object < calledObjects && random.nextDouble() < socketChance
        ? random.nextInt(firstSeat[object], firstSeat[object + 1])
        : Request.OVER_HTTP;
  }
}
