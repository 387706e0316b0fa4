# A socket's write overtook an earlier one

- **Found by** the tester who checked the record of clients' requests.
- **How it showed:** In a busy room with `onPresence`, a socket's oldest call ran out of time. Its newest write was then applied before earlier ones, and all were confirmed.
- **Cause:** The host checked a call's order on arrival, and then queued a pending presence change ahead of it. That advanced the object, which dropped the expired call and the later ones of its subscription. The new call was not in the queue yet, so it ran, and the edge resent the others after it.
- **Fix:** `TurnRunner.add`, which every arriving call passes, turns a call away if its subscription has ended. The edge resends it in order.
- **Not taken:** Queueing the hook without advancing the object would have closed only this one way between the check and the queue.
- **Cost:** One more lookup in a map for each call of a socket.
- **Test:** `SocketOrderTest`, and `checks/defects/record/sockets-write-overtakes-an-earlier-one.js`.
