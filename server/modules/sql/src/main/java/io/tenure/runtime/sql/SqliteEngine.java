package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.SqlEngine;
import io.tenure.runtime.TurnState;

/** The way into this module. It loads SQLite only once something needs that. */
public final class SqliteEngine implements SqlEngine {
  @Override
  public Databases databasesOf(Class<?> objectClass) {
    return new TypeSql(objectClass);
  }

  @Override
  public Outcome query(ByteString request, TurnState state) {
    return OperatorQuery.run(request, state);
  }

  @Override
  public Outcome sweep(TurnState state, long nowMillis) {
    return Sweep.run(state, nowMillis);
  }

  @Override
  public boolean needsSweep(TurnState state) {
    ByteString head = state.get(SqlKeys.HEAD);
    return head != null
        && (DeletedWords.needSweepBy(head) || PagesToSweep.firstIn(state).isPresent());
  }

  @Override
  public String describe(ByteString key, ByteString value) {
    return SqlKeys.describe(key, value);
  }
}
