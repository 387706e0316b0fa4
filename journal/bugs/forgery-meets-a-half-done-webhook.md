# A forgery blocked a half-done webhook, or saw its ids

- **Found by** a tester.
- **How it showed:** A webhook had timed out after an independent call, and a stranger repeated it with a wrong signature. If the handler read its secret from another object, the 401 used up the key, and the sender's retries got `key_expired` for good. If the 401 had a request id from `randomId()`, that was the voucher which the real turn had drawn.
- **Cause:** A refusal left the half-done record alone only if its turn had made no call at all. And every attempt at a half-done turn draws the same ids, since it may be a retry that is signed afresh.
- **Fix:** The record stays unless the attempt has changed something, here or by a call. Such an attempt gets only its status if it has drawn an id.
- **Cost:** A true retry with other headers sees no body either, if it is refused without a change and draws an id.
- **Tests:** `PublicPathsTest`, and `record/forgery-blocks-a-half-done-webhook` and `record/forgery-draws-a-half-done-webhooks-ids` in `checks/defects`.
