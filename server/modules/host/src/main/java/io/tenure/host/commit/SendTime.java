package io.tenure.host.commit;

/** When a batch was first sent, by the monotonic clock and by the wall clock. */
public record SendTime(long nanos, long wallMillis) {}
