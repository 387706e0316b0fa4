# Quillroom's page spun after its chat was deleted

- **Found by** the tester of clients.
- **How it showed:** One idle page opened over 500 sockets in 10 s.
- **Cause:** The page subscribed after its history's last number, which was below the last deleted event, so each socket got a reset. The clients paused only for a number of unknown generation.
- **Fix:** The page resumes after the reset's number. Both clients pause for a second if a subscriber comes back from before its reset. The page's count of applause, which could go back when answers crossed, now keeps the higher of two that overlap.
- **Cost:** Such a subscriber reloads once a second.
- **Test:** `SubscriptionsTest.subscriberComesBackFromBeforeItsReset_itPausesFirst`, and the same in `subscriptions.test.js`
