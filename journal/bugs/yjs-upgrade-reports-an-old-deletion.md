# An upgrade closed a Yjs room's editors for a deletion from before they came

It was found by a tester who tried to break the fixes for deleted Yjs rooms.

## How it showed

A room had once been deleted, and was in use again. During an upgrade from d105f5d5 it moved from an old host to a new one. All its sockets were closed with 4404, after which a client does not connect again.

## Cause

An old host does not say which events are deleted, and a new one does. [The edge](yjs-room-is-deleted-under-its-clients.md) took every rise of that number for a new deletion.

## Fix

The edge remembers the room's last event at the time that each socket joined. A deletion that ends before that event is older than the socket, which is left alone.

If it ends exactly there and the previous owner was an old host, it may have come just before the socket or just after. The socket is then closed with 1013, and its client connects again.
A new host always sends `Reply.last_deleted_event`, even as 0, so that an edge can tell the two kinds of host apart.

## Cost

The reply to a join is up to three bytes longer. If the deletion in the doubtful case did come after the socket, its client brings the document back when it connects again.
That is possible only while a room passes from an old host to a new one, and d105f5d5 allowed it after every deletion.

## Tests

The two tests `YjsSocketTest.newerHostNamesADeletion…` fail without the fix, and so does `checks/defects/yjs-upgrade-reports-an-old-deletion.js`.
`roomIsDeletedRightAfterASocketJoined_…` shows that a deletion on a new host still closes sockets for good.
