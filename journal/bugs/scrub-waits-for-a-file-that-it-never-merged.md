# A scrub waited for a file that it had never merged

A tester found this with plain writes that ended during an `erase`. The command never ended, and that replica was never scrubbed again.

A scrub lists the table's folder, merges the table, and waits until the listed files are gone. A file that a flush had just created was in the listing and not yet in the table, so nothing merged it on a quiet shard.

`TableScrub` now merges again whenever the table uses one of the listed files, in whichever family. The list does not grow after the first merge, so steady writes cannot keep that up. The cost is a second rewrite in that rare case.

The test is in `TableScrubTest`, and the script of this name is in `checks/defects/core`.
