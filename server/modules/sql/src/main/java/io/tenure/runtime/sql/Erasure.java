package io.tenure.runtime.sql;

import java.util.List;

/** Whether a database's stored rows may hold deleted data. */
enum Erasure {
  /** Any page may, since the database is older than the {@link Sweep}. */
  UNKNOWN,
  /** The {@link PagesToSweep} may. */
  UNDER_WAY,
  DONE;

  /** The positions in this list are a stored format. */
  static final List<Erasure> BY_CODE = List.of(UNKNOWN, UNDER_WAY, DONE);
}
