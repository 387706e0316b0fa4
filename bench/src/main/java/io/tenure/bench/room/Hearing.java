package io.tenure.bench.room;

import io.tenure.bench.report.Waits;
import java.util.List;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** What some listeners went through. A delivery belongs to the phase in which its post was due. */
final class Hearing {
  static final class Phase {
    final Waits absolute = new Waits(2);
    final Waits aboveFloor = new Waits(2);

    /** From the phase's start until a listener first hears a post that was due in it. */
    final Waits firstEvent = new Waits(3);

    long socketsLost;
  }

  final List<Phase> phases;

  /** From when a join was due until it had its hello and its history. */
  final Waits joins = new Waits(2);

  /** The same moments, from the start. */
  final Waits joinedAt = new Waits(3);

  long failedConnects;
  long refusedReads;

  Hearing(RoomSettings settings) {
    phases = Stream.generate(Phase::new).limit(settings.phases().size()).toList();
  }

  void write(ObjectNode json) {
    joins.write(json.putObject("joins"));
    joinedAt.write(json.putObject("joinedAt"));
    json.put("failedConnects", failedConnects).put("refusedReads", refusedReads);
    ArrayNode array = json.putArray("phases");
    for (Phase phase : phases) {
      ObjectNode each = array.addObject().put("socketsLost", phase.socketsLost);
      phase.absolute.write(each.putObject("absolute"));
      phase.aboveFloor.write(each.putObject("aboveFloor"));
      phase.firstEvent.write(each.putObject("firstEvent"));
    }
  }

  void add(JsonNode json) {
    joins.add(json.required("joins"));
    joinedAt.add(json.required("joinedAt"));
    failedConnects += json.required("failedConnects").longValue();
    refusedReads += json.required("refusedReads").longValue();
    for (int index = 0; index < phases.size(); index++) {
      Phase phase = phases.get(index);
      JsonNode each = json.required("phases").required(index);
      phase.socketsLost += each.required("socketsLost").longValue();
      phase.absolute.add(each.required("absolute"));
      phase.aboveFloor.add(each.required("aboveFloor"));
      phase.firstEvent.add(each.required("firstEvent"));
    }
  }
}
