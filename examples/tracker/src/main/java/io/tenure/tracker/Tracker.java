package io.tenure.tracker;

import static java.util.stream.Collectors.joining;

import io.tenure.api.DurableObject;
import io.tenure.api.Json;
import io.tenure.api.ReadOnly;
import io.tenure.api.Rejected;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The issues of one project. Every change emits the issue as it now is. */
public final class Tracker extends DurableObject {
  private static final int PAGE_SIZE = 50;
  private static final int MOST_ISSUE_CHARS = 50_000;
  private static final int MOST_SEARCH_CHARS = 100;

  /**
   * The time of snippet() grows with the square of a row's matches, and it cannot be interrupted.
   * So it is used only if the issue's length, times the number of words, is at most this.
   */
  private static final int MOST_SNIPPET_BYTES = 2000;

  public enum Status {
    OPEN,
    STARTED,
    DONE
  }

  public record Issue(
      long id,
      String title,
      String body,
      Status status,
      String assignee,
      Json labels,
      Instant createdAt) {}

  /**
   * Some issues, newest first.
   *
   * @param next the {@code before} of the following page, or null if this is the last
   * @param seq subscribe after this event to hear of every later change
   */
  public record Page(List<Issue> issues, Long next, long seq) {}

  public record Hit(long id, String title, String excerpt) {}

  public record Count(Status status, long issues) {}

  public Tracker() {
    sql()
        .migrate(
            1,
            """
            CREATE TABLE issues (
              id INTEGER PRIMARY KEY,
              title TEXT NOT NULL,
              body TEXT NOT NULL,
              status TEXT NOT NULL,
              assignee TEXT,
              created_at TEXT NOT NULL
            ) STRICT;
            CREATE INDEX by_status ON issues (status);
            CREATE INDEX by_assignee ON issues (assignee);

            CREATE TABLE labels (
              label TEXT NOT NULL,
              issue INTEGER NOT NULL REFERENCES issues,
              PRIMARY KEY (label, issue)
            ) STRICT, WITHOUT ROWID;
            CREATE INDEX by_issue ON labels (issue);

            CREATE VIEW labelled AS
              SELECT *, (SELECT json_group_array(label) FROM labels WHERE issue = id) AS labels
              FROM issues;
            """)
        .migrate(
            2,
            """
            CREATE VIRTUAL TABLE search USING fts5(title, body, content = issues, tokenize = porter);
            INSERT INTO search (search) VALUES ('rebuild');

            CREATE TRIGGER index_new AFTER INSERT ON issues BEGIN
              INSERT INTO search (rowid, title, body) VALUES (new.id, new.title, new.body);
            END;
            CREATE TRIGGER index_edited AFTER UPDATE OF title, body ON issues BEGIN
              INSERT INTO search (search, rowid, title, body) VALUES ('delete', old.id, old.title, old.body);
              INSERT INTO search (rowid, title, body) VALUES (new.id, new.title, new.body);
            END;
            """);
  }

  public Issue open(String title, String body, List<String> labels) {
    String insert =
        "INSERT INTO issues (title, body, status, created_at) VALUES (?, ?, ?, ?) RETURNING id";
    long id =
        sql().query(Long.class, insert, checked(title, body), body, Status.OPEN, now()).getFirst();
    labels.forEach(label -> sql().execute("INSERT OR IGNORE INTO labels VALUES (?, ?)", label, id));
    return announce(id);
  }

  public Issue edit(long id, String title, String body) {
    sql()
        .execute(
            "UPDATE issues SET title = ?, body = ? WHERE id = ?", checked(title, body), body, id);
    return announce(id);
  }

  public Issue setStatus(long id, Status status) {
    sql().execute("UPDATE issues SET status = ? WHERE id = ?", status, id);
    return announce(id);
  }

  public Issue assign(long id, Optional<String> assignee) {
    sql().execute("UPDATE issues SET assignee = ? WHERE id = ?", assignee.orElse(null), id);
    return announce(id);
  }

  @ReadOnly
  public Issue get(long id) {
    return sql()
        .queryFirst(Issue.class, "SELECT * FROM labelled WHERE id = ?", id)
        .orElseThrow(() -> new Rejected("no_such_issue", "there is no issue " + id));
  }

  /** A page starts below an id, and not at an offset, so a late one is as quick as the first. */
  @ReadOnly
  public Page list(
      Optional<Status> status,
      Optional<String> assignee,
      Optional<String> label,
      Optional<Long> before) {
    List<Object> values = new ArrayList<>(List.of(before.orElse(Long.MAX_VALUE)));
    List.of(label, status, assignee).forEach(filter -> filter.ifPresent(values::add));
    String select =
        (label.isPresent()
                ? "SELECT labelled.* FROM labels JOIN labelled ON id = issue WHERE issue < ? AND label = ?"
                : "SELECT * FROM labelled WHERE id < ?")
            + (status.isPresent() ? " AND status = ?" : "")
            + (assignee.isPresent() ? " AND assignee = ?" : "")
            + (label.isPresent() ? " ORDER BY issue DESC LIMIT " : " ORDER BY id DESC LIMIT ")
            + (PAGE_SIZE + 1);
    List<Issue> issues = sql().query(Issue.class, select, values.toArray());
    return issues.size() > PAGE_SIZE
        ? new Page(issues.subList(0, PAGE_SIZE), issues.get(PAGE_SIZE - 1).id(), lastEvent())
        : new Page(issues, null, lastEvent());
  }

  /** The best matches for all of the words. One in a title counts five times. */
  @ReadOnly
  public List<Hit> search(String words) {
    if (words.length() > MOST_SEARCH_CHARS) {
      throw new Rejected("too_long", "a search may have " + MOST_SEARCH_CHARS + " characters");
    }
    List<String> terms =
        Arrays.stream(words.split("[\\s\\p{Cntrl}\"]+"))
            .filter(word -> word.codePoints().anyMatch(Character::isLetterOrDigit))
            .toList();
    if (terms.isEmpty()) {
      return List.of();
    }
    // Unquoted, a user's "c++" or "NOT" would be read as FTS5's own syntax.
    String quoted = terms.stream().collect(joining("\" \"", "\"", "\""));
    return sql()
        .query(
            Hit.class,
            """
            SELECT rowid AS id, title,
              CASE WHEN length(CAST(title || body AS BLOB)) <= ? THEN snippet(search, 1, '[', ']', '…', 12)
              ELSE substr(body, max(1, instr(lower(body), lower(?)) - 30), 80) END AS excerpt
            FROM search(?) WHERE rank MATCH 'bm25(5, 1)' ORDER BY rank LIMIT ?
            """,
            MOST_SNIPPET_BYTES / terms.size(),
            terms.getFirst(),
            quoted,
            PAGE_SIZE);
  }

  @ReadOnly
  public List<Count> counts() {
    return sql()
        .query(Count.class, "SELECT status, count(*) AS issues FROM issues GROUP BY status");
  }

  private Issue announce(long id) {
    Issue issue = get(id);
    emit(issue);
    return issue;
  }

  private static String checked(String title, String body) {
    if (title.isBlank()) {
      throw new Rejected("no_title", "an issue needs a title");
    } else if (title.length() + body.length() > MOST_ISSUE_CHARS) {
      throw new Rejected("too_long", "an issue may have " + MOST_ISSUE_CHARS + " characters");
    }
    return title;
  }
}
