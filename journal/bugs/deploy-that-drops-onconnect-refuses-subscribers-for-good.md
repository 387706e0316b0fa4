# A deploy that dropped onConnect refused subscribers for good

- **Found by** the tester of clients.
- **How it showed:** Subscriptions that were connecting during the deploy ended with `unknown_method`.
- **Cause:** The old code said that the object admits sockets, and the admission ran on the new code.
- **Fix:** A socket's admission succeeds on a type without the hook.
- **Cost:** None.
- **Test:** `SocketsThroughChangesTest.onConnectIsRemovedWhileASocketJoins_itIsAdmitted`
