# A Java subscription hid a checked exception

- **Found by** the tester of clients, by reading.
- **How it showed:** A subscriber that threw an `IOException`, as Kotlin allows, ended its subscription as if it had been closed.
- **Cause:** `ResumingSubscription.run` passed on only unchecked exceptions.
- **Fix:** It passes on all.
- **Cost:** None.
- **Test:** `SubscriptionsTest.subscriberThrowsACheckedException_asKotlinMay_theSubscriptionFails`
