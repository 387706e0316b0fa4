package io.tenure.schedules.fault;

import io.tenure.schedules.cluster.Node;
import java.time.Duration;
import java.util.function.Predicate;

/** Whom one fault may strike, and how long it lasts. */
record Aim(Predicate<Node> targets, Duration length, boolean mayEndEarly) {
  Aim(Predicate<Node> targets, Duration length) {
    this(targets, length, true);
  }
}
