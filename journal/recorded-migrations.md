# Recorded SQL migrations

## The problem

Only a database compared its migrations with the code's. So an edited migration was deployed, every existing object answered 500, and after the rollback the new ones did. And SQLite takes an unknown name in double quotes for a text, which drizzle-kit's own output runs into.

## Finding the scripts

| Option | Why not |
|---|---|
| The TypeScript build reads them | A script may be imported, computed or configured, and stored bundles would have none |
| A new request to the worker | Stored bundles do not know it, and the running code is what must be compared |
| **Construct each type on empty state** | Chosen. Java did that already. A worker of its own gets the turn of a timer that does not exist |

Each script is then rehearsed on an empty database. Its changes to the schema run, and the rest is only compiled. A script that fails there has run nowhere, so it is not recorded, and a typing error can simply be mended.

## The record

It is a row of its own in the registry, and travels in fields of its own. A new kind of shape would have made a node of format 5 refuse all code during the upgrade. Such a node passes the new fields over, so a deploy also brings the running code's migrations, which count if the type has no record yet.

Unlike with shapes, a deploy may not go back to a recorded script that has been withdrawn: the databases that have had the replacement would refuse it. A start with `--app` may, because hosts change their jars one at a time.

## Double quotes

| Option | Why not |
|---|---|
| Turn the fallback off | Every new object reruns the old migrations, and `VALUES ("x")` would shut them all out |
| Turn it off for stored databases | A dormant object would fail on a pending `CHECK (state IN ("a"))` or `WHERE kind = "x"` |
| **Refuse new scripts at the deploy, and fail an old one only where it saves the name from stored rows** | Chosen |

A statement is compiled once more with backticks, which never enclose a text. Its `WHERE` clauses keep their quotes for the second check, which fails the migration only if the statement has changed a row. `UPDATE t SET state = "open"` cannot be told from drizzle-kit's mistake, so it fails too on a stored database, and `withdrawMigration` mends that.

A start with `--app` is not refused for quotes. A host with an empty disk cannot tell a new script from one that is older than the record, and a wrong refusal would keep it from serving.

## Cost

A host starts one more Node process when it loads a bundle that uses SQL. A view's or a trigger's body, and a `CHECK` of an added column, are not compiled by the rehearsal.
