# Erasing added up over a turn's calls

The tester of [the erasing of SQL data](deleted-sql-rows-stay-stored.md) found this. A turn called one object 100 times, and wrote 11 MB. It failed with 500 every time, since each call spent another 64 KiB of the object's 16 MiB on erasing.

No call can know what later ones need, so any share of the limit could fail some turn. What a callee writes only to erase therefore no longer counts, neither towards its object's 16 MiB nor towards the callees' 32 MiB.

A second fault let a call exceed its 64 KiB. A change that was large only because of its zeros counted as a long chain, and not as erasing.

The cost is that a transaction of 100 calls may hold and commit 6.25 MiB more than its limits. A batch may have 56 MiB. That excess [can be new rows](erasing-lets-a-callee-exceed-its-limit.md).

Each long run of freed pages still counts as one of the 1,024 ranges that a turn may clear in an object.

The tests are `SqlErasingCalleeTest` and `SqlErasureTest`. The script of this name is in `checks/defects/sql`.
