package io.tenure.api;

import java.time.Instant;

/**
 * An alarm whose time has come. See {@link DurableObject#onAlarm}.
 *
 * @param time the time for which it was set, rounded up to a millisecond
 * @param attempt 1 at first, and one more after each turn for this alarm that failed
 */
public record Alarm(String name, Instant time, int attempt) {}
