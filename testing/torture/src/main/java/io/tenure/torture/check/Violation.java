package io.tenure.torture.check;

import io.tenure.torture.history.Entry;
import io.tenure.torture.history.Promise;
import java.util.List;

/** A broken promise, and the entries that show it. */
public record Violation(Promise promise, String what, List<Entry> evidence) {}
