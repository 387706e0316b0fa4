package io.tenure.bench.report;

/** What the servers themselves tell of a run, its warm-up included. */
public enum Figure {
  TENANCIES_LOST("tenancies lost"),
  /** Each election raises the term of each replica that hears of it. */
  TERMS_BEGUN("Raft terms begun by replicas"),
  EVICTIONS("objects evicted for want of memory"),
  HEAP_BYTES_PER_OBJECT("bytes of the hosts' live heap per active object");

  final String label;

  Figure(String label) {
    this.label = label;
  }
}
