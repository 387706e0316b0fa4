# A socket that had named an unknown region created its object in another

A tester of flow control suspected it from reading the code, and a test then showed it.

## How it showed

A socket that may only read opens an unused name with a `Tenure-Home` that the cluster does not have. It is let in if it joins together with another reader, or if the region is removed later.
It then sends a token that may write, and writes. The object was created in the edge's own region. Over HTTP that call gets 400 and creates nothing (promise 21).

## Cause

The write ended the room's vacancy before anybody had looked at the region. When the join was refused, the room [asked again without one](readers-socket-forgets-its-home.md).

## Fix

Such a call no longer ends the vacancy. The room asks the directory's leader about the name (`VacantRoomReads.refuseUnlessInUse`). If the name is unused, the call gets `bad_request` in its turn, and the socket stays open.
If it is in use, the header is ignored as always, and the call goes to the owner.

## Cost

None for other sockets.

## Tests

`ReadersSocketTest.itWasLetInWithARegionThatDoesNotExist…` fails without the fix. It used to demand that the write succeeds, so that the other readers would not be kept from their object.
It now demands the refusal, and that another member then creates the object in its own region. A second case has a name that has just come into use.
