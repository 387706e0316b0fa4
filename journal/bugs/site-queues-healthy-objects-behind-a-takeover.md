# A site queued healthy objects behind a takeover

- **Found by** a tester, before the change that caused it was released.
- **How it showed:** A site's nearest region was lost, and thousands of slow calls waited for its objects. The site's first calls to objects of a healthy region then waited for up to 10 s.
- **Cause:** The site guessed that a name without a hint was a lost object, and [such a guess took its turn among the takeovers](../leads-at-the-refuge.md#the-site-guesses-at-the-refuge).
- **Fix:** A guess never waits. If the guessed shard has no free place, the lane asks the directory, and the call then waits only if its object really is lost.
- **Cost:** Behind such a backlog, a name without a hint takes a lookup, as in 0.4.0.
- **Tests:** `LaneTest.takeoversHaveEveryPlace_aNameWithoutAHintIsLookedUpAtOnce`, and `checks/defects/failover/site-queues-healthy-objects-behind-a-takeover.js`.
