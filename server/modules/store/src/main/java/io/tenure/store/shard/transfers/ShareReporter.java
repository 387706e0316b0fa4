package io.tenure.store.shard.transfers;

import io.tenure.wire.ObjectUse;
import io.tenure.wire.ShareReport;
import java.util.List;
import java.util.Optional;

/** A shard's dealings with the coordinator, which go by way of its node. Any thread may use it. */
public interface ShareReporter {
  /** Empty unless this replica leads. */
  Optional<ShareReport> report();

  /** In bytes. Empty unless this replica leads. */
  List<ObjectUse> largestObjects();

  /**
   * Has the sizes of the shares measured for a later report. A repeated number changes only the
   * pace.
   */
  void measure(long survey, boolean isUrgent);
}
