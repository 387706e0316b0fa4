package io.tenure.host.turn;

import io.tenure.cluster.Context;

/** What an object's calls, outbox, room and alarms may know of the tenancy that holds its lease. */
public interface TenancyView {
  Context context();

  Messaging messaging();

  int shard();

  /** Whether its leases hold just now. Any thread may ask. */
  boolean isValid();

  /** For a moment of each backup, nothing may pass from these objects to others. */
  boolean holdsMessages();

  /** Whether the cluster is a restored copy whose messages must wait. */
  boolean holdsSavedMessages();

  /** Whether the cluster is a restored copy whose alarms and effects must wait. */
  boolean holdsSavedWork();
}
