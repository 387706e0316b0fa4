package io.tenure.runtime.sql;

import com.google.protobuf.ByteString;
import io.tenure.api.SqlException;
import io.tenure.runtime.HostFault;
import io.tenure.runtime.Limits;
import io.tenure.runtime.Outcome;
import io.tenure.runtime.TurnState;
import io.tenure.runtime.Violation;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/** An operator's read-only statement. It runs none of the object's code, and no migration. */
public final class OperatorQuery {
  private record Query(String sql, int limit) {}

  private record Answer(List<String> columns, List<List<Object>> rows, boolean more) {}

  private OperatorQuery() {}

  /** The request is the JSON {@code {"sql", "limit"}}. */
  public static Outcome run(ByteString request, TurnState state) {
    InstantSource clock = InstantSource.system();
    try (var sql = new SqlTurn(state, /* migrations= */ null, clock, clock)) {
      Query query = JsonMapper.shared().readValue(request.toByteArray(), Query.class);
      if (state.get(SqlKeys.HEAD) == null) {
        return new Outcome.BadArguments("this object has no database");
      }
      SqlResult result =
          sql.run(query.sql, Connection.NO_VALUES, query.limit, /* mayWrite= */ false);
      List<List<Object>> rows = result.rows().stream().map(OperatorQuery::shown).toList();
      byte[] json =
          JsonMapper.shared()
              .writeValueAsBytes(new Answer(result.columns(), rows, result.isCutShort()));
      return json.length > Limits.RESULT_BYTES
          ? new Outcome.BadArguments("the result is too large; ask for fewer rows or columns")
          : new Outcome.Returned(ByteString.copyFrom(json));
    } catch (SqlException | Violation e) {
      return new Outcome.BadArguments(Limits.shorten(e.getMessage()));
    } catch (HostFault e) {
      return Outcome.notRun(e.getMessage());
    } catch (TurnState.NotLoaded e) {
      return new Outcome.Failed(e.getMessage());
    }
  }

  private static List<Object> shown(Object[] row) {
    return Arrays.stream(row)
        .map(it -> it instanceof byte[] blob ? Map.of("base64", blob) : it)
        .toList();
  }
}
