# Withdrawing a migration

A migration that lacked its `WHERE` ran in some objects, and was rolled back. Those objects then refused the mended script, and their error said to restore the old one. That would have run it in every dormant object too.

| Option | Verdict |
|---|---|
| Accept any changed script | An edit by mistake would silently give objects different schemas |
| Have a rollback withdraw the migrations of its version | A guess. Most rollbacks have other reasons, and the same migration comes back later |
| `withdrawMigration(2)`, and the mended script as number 3 | Not enough alone. If the wrong script also added a column, number 3 cannot fit both kinds of database, since SQLite has no `ADD COLUMN IF NOT EXISTS` |
| Name the wrong script's text, and accept only that | It keeps the check, but leaves a destructive statement in the code, and needs a list if two attempts were wrong |
| `withdrawMigration(2, replacement)`, with the replacement optional | Chosen |

The stored form is unchanged. A database stores the checksum of what it really ran, and a withdrawn number is not compared. So the wrong code, if it comes back, is refused by the databases that have had the replacement.
A database cannot notice an edit of the replacement, so [the deploy does](recorded-migrations.md).

The error advises only the withdrawal, which changes no database that has had the number, and runs only the script that is already in the code.
