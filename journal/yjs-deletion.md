# A deleted Yjs room stays deleted

## The problem

Deleting a room closed its sockets with 4404, and relied on the clients to stay away. y-websocket does so only from 3.1.0 on. Under 2.1 and 3.0 an open editor had uploaded the
text again two seconds later. Under every version, an editor that was offline at the time, or a page with the document in IndexedDB, did the same when it came back.

## Options

| Option | Verdict |
|---|---|
| Demand 3.1 | does nothing about offline editors and caches |
| Have clients send the room's generation as a parameter | needs code in every application, and a cache outlives the page that knew it |
| Refuse the name for a while | a laptop may sleep for longer, and the name must work afresh |
| Put a marker into each document | changes what users' documents hold, and existing ones lack it |
| Remember the `clientID`s of the deleted content | chosen. Every copy bears them, whatever route it takes |

Recording each author as it first writes would have spared the deletion a read. But every edit would pay, and a room that an earlier release wrote would have no record.
So the deletion reads the outline and the recent updates, and leaves the ids in lasting rows. A room that was never deleted does not read those.
No format is needed for them, since an older node ignores such rows. An older host does not enforce them either, and may let the content back in. A room therefore
accepts an author whose content it holds again, or all its editors would be locked out.

The price: an application that gives every new document the same fixed `clientID`, as for a template, cannot reuse a deleted name. Its new document is byte for byte
what an old editor may hold. We chose to refuse.

The first version read the rows as JSON, and passed over what it could not read, so that a damaged row cannot prevent a deletion. It thus silently recorded nobody. The test caught that.

Our first advice was only to start with a new `Y.Doc` on 4404. But tabs also exchange their documents by `BroadcastChannel`. Two tabs that were refused 0.4 s apart each filled the
other's new document with the old content: they started afresh 58 times in 30 s, and still showed it. The room stayed empty. No server can prevent this, so the new provider must have `disableBc`.

## Refusals that a client can see

A WebSocket hides the status of a refused upgrade, so an editor whose token had expired offline never learned of it. Such an upgrade is now accepted, and closed with 4401 in the same write.
Older clients reset their back-off whenever a socket opens, and would come back ten times a second. So a lasting refusal of a new connection is sent after one second.

## Names

A room's name ended at its first question mark, so "Q1? budget" and "Q1? salaries" were one room. Now only an ending in the form of parameters is a query.
The first version also kept a final question mark. But the `ws` library drops that one, so its clients would have reached another room than those that send it.

## Awareness after a reconnection

A client ignores a state whose clock it has seen, even if it has since dropped that state. So two clients stayed invisible to each other until their renewals, up to 15 s later.
Raising the clocks at the edge was rejected on reading the client: tabs pass states on by `BroadcastChannel`, so an owner would adopt the raised clock, and each round would raise it again.
Telling a client that it has left makes it renew, but fires a `change` event that says so. Instead the edge sends a client its own state under the next clock, which it adopts and announces.
That happens once when it connects, and once when a client that it knows appears on another socket. A client with no state of its own is not noticed in this way, and still waits for the renewals.
