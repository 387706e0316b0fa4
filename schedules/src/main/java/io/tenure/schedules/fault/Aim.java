package io.tenure.schedules.fault;

import io.tenure.schedules.cluster.Node;
import java.time.Duration;
import java.util.function.Predicate;

/** Whom one fault may strike, and how long it lasts unless it is ended early. */
record Aim(Predicate<Node> targets, Duration length) {}
