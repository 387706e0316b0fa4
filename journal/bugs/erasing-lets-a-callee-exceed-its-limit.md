# Erasing lets a callee exceed its limit (open)

The tester of [the fix to erasing in calls](erasing-adds-up-over-a-turns-calls.md) found this. Each of 100 calls changed the same 16 pages and added 210 KB. All 21 MB were saved, though a turn may write 16 MiB to an object.

Each call's erasing is deducted from the commit's size, but the commit holds a page only once. An exact count would have to know for each row whether a later call has replaced it. That is no small change, so it was not tried. Without the deduction, turns within their limits fail, which is worse.

The excess is bounded. A call deducts at most 64 KiB, and a transaction has at most 100 calls that write. So a commit has at most 22.25 MiB, and a store takes batches of 56 MiB.

`SqlErasingCalleeTest` has the expected failure, which reads all 21 MB back after a restart of the hosts. It also shows that 23.4 MB are refused. The script of this name is in `checks/defects/sql`.
