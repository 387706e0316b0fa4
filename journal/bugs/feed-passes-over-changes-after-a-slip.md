# The feed passes over no change after a slip of its operator

Testers found these three.

| How it showed | Cause | Fix |
|---|---|---|
| `--after` with local time and a `Z` saved a cursor for an hour ahead, and that hour was skipped | The position had no upper bound | A time or cursor is refused if it is beyond both the archive and the node's clock, with 2 s of tolerance |
| `--type Counter` for `counter` gave an empty export, and a feed of cursors | Any text was taken as a prefix | An export needs an object of the type, or its record in the registry. The feed gives no empty page for a type that the hosts do not run |
| After a full disk, a restart appended its first change to a cut line | The command wrote on where the file ended | It ends a file's last line first |

## Cost

An export also reads the registry's rows. A feed of a type cannot begin before that type is deployed, and needs one answer from a host.

## Tests

`ChangesTest`: `aTimeHasNotComeOrATypeIsMisspelt_…` and `theFeedIsAppendedToALineThatIsCutShort_…`.
