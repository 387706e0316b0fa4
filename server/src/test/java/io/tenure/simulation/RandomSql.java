package io.tenure.simulation;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Draws statements whose results follow from the data alone. Each gives one column of text. */
record RandomSql(RandomGenerator random) {
  static final List<String> SCHEMA =
      List.of(
          "CREATE TABLE items (id INTEGER PRIMARY KEY, code INTEGER UNIQUE, body TEXT, data TEXT)",
          "CREATE TABLE tags (item REFERENCES items ON DELETE CASCADE, tag TEXT, PRIMARY KEY (item, tag)) WITHOUT ROWID",
          "CREATE TABLE files (id INTEGER PRIMARY KEY AUTOINCREMENT, content)",
          "CREATE VIRTUAL TABLE search USING fts5(body, content = items, content_rowid = id)",
          "CREATE TRIGGER added AFTER INSERT ON items BEGIN INSERT INTO search (rowid, body) VALUES (new.id, new.body); END",
          "CREATE TRIGGER removed AFTER DELETE ON items BEGIN INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body); END",
          """
          CREATE TRIGGER changed AFTER UPDATE OF body ON items BEGIN
            INSERT INTO search (search, rowid, body) VALUES ('delete', old.id, old.body);
            INSERT INTO search (rowid, body) VALUES (new.id, new.body);
          END""");

  static final List<String> CHECKS =
      List.of(
          "PRAGMA integrity_check",
          "INSERT INTO search (search, rank) VALUES ('integrity-check', 1)");

  static final List<String> EVERYTHING =
      List.of(
          "SELECT json_array(id, code, body, data) FROM items ORDER BY id",
          "SELECT item || tag FROM tags ORDER BY 1",
          "SELECT id || content FROM files ORDER BY id",
          "SELECT sql FROM sqlite_schema ORDER BY name");

  List<String> statements() {
    return Stream.generate(this::statement).limit(random.nextInt(5)).toList();
  }

  /** Some of the savepoints are never released, and some are used without having been set. */
  List<String> amongSavepoints() {
    return Stream.generate(() -> random.nextBoolean() ? statement() : savepoint())
        .limit(random.nextInt(12))
        .toList();
  }

  private String savepoint() {
    List<String> verbs = List.of("SAVEPOINT", "SAVEPOINT", "ROLLBACK TO", "ROLLBACK TO", "RELEASE");
    return verbs.get(random.nextInt(verbs.size())) + (random.nextBoolean() ? " a" : " statement");
  }

  private String statement() {
    int id = random.nextInt(400);
    int code = random.nextInt(20_000);
    return switch (random.nextInt(22)) {
      case 0, 1, 2 ->
          "INSERT INTO items (code, body, data) VALUES (%d, '%s', json_object('n', %d)) RETURNING '' || id"
              .formatted(code, words(30), id);
      case 3, 4 ->
          "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT %d) INSERT %s INTO items (code, body) SELECT %d + i * 7, '%s w' || i FROM n"
              .formatted(id / 2, random.nextBoolean() ? "OR IGNORE" : "", code, words(60));
      case 5 -> "UPDATE items SET body = '%s' WHERE id %% 97 = %d".formatted(words(200), id % 97);
      case 6 ->
          "UPDATE items SET data = json_set(coalesce(data, '{}'), '$.n', %d) WHERE id > %d"
              .formatted(code, id);
      case 7 -> "DELETE FROM items WHERE code BETWEEN %d AND %d".formatted(code, code + 4 * id);
      case 8, 9 -> "INSERT INTO tags VALUES (%d, '%s')".formatted(id, words(1));
      case 10 ->
          "INSERT INTO files (content) VALUES (replace(hex(zeroblob(%d)), '00', '%s'))"
              .formatted(code, words(2));
      case 11 -> "DELETE FROM files WHERE id %% 2 = %d".formatted(id % 2);
      case 12, 13, 14 ->
          "SELECT rowid || ' ' || rank FROM search WHERE search MATCH '%s' ORDER BY rank, rowid LIMIT 5"
              .formatted(words(2));
      case 15 ->
          "SELECT tag || count(*) || sum(code) FROM tags JOIN items ON id = item GROUP BY tag ORDER BY tag";
      case 16 -> "SELECT body FROM items WHERE code >= %d ORDER BY code LIMIT 3".formatted(code);
      case 17 -> "SELECT count(*) || ' ' || total(json_extract(data, '$.n')) FROM items";
      case 18 -> "SELECT id || substr(content, -9) || length(content) FROM files ORDER BY id DESC";
      case 19, 20 -> "SELECT body FROM items WHERE id = " + id;
      default -> changeOfSchema(id);
    };
  }

  private String changeOfSchema(int number) {
    return switch (random.nextInt(7)) {
      case 0 -> "CREATE INDEX by_body ON items (body)";
      case 1 -> "DROP INDEX by_body";
      case 2 -> "ALTER TABLE files ADD COLUMN c" + number;
      case 3 -> "INSERT INTO search (search) VALUES ('optimize')";
      case 4 -> "ANALYZE";
      default -> "INSERT INTO search (search, rank) VALUES ('rank', 'bm25(%d)')".formatted(number);
    };
  }

  private String words(int most) {
    return random
        .ints(1 + random.nextInt(most), 0, 150)
        .mapToObj(it -> "w" + it)
        .collect(joining(" "));
  }
}
