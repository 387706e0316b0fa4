package io.tenure.runtime;

import io.tenure.runtime.fields.Fields;
import io.tenure.runtime.outgoing.Invocations;
import io.tenure.runtime.sql.TypeSql;

/** What a {@link UserObject} shares with the others of its type, whatever their language. */
public interface TypeServices extends ObjectType {
  Environment environment();

  Fields fields();

  TypeSql sql();

  Invocations invocations();
}
