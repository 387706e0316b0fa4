# A late reader of the feed deleted living objects from its copy

**Found by** a tester, with `operator-limits/late-feed-deletes-living-objects-from-a-copy`. A copy followed both feeds, and was away while a jurisdiction was declared. It lost a living object's state, and nothing told it.

**Cause.** The declaration removes those objects' history outside. A commit that the reader had yet to read then looked like an erased one. The jurisdiction's feed has no line for the state with which an object arrives.

**Fix.** Such a line now has `withheld`, and a copy that holds the jurisdiction's objects begins again with an export.

**What is open.** A reader that does not look for that member is still wrong. A 409 would stop it, but also every copy that holds only the objects outside, for which the line is right. The whole cure is a line with each arriving object's state, which needs several lines under one sequence for a large object.

**Test.** `ArchivePlacesTest` demands the member.
