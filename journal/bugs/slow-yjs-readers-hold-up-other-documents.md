# Slow readers of one large Yjs document held up the loads of all others

Who found it was not recorded.

## How it showed

By reading, and in `YjsLoadQueueTest`. While readers held half of a loop's memory for connections, each large load on that loop waited for 5 s, one after the other.

## Cause

That wait keeps a crowd from filling the memory and being shed before anybody has finished. It did not ask who held the memory.

## Fix

If the readers of one document hold most of it, only that document's loads wait. Others start at once, and if memory does run out, the connections that have held theirs longest are shed.

When the memory is spread over several documents, loads still wait for up to 5 s each. That is backpressure: starting them all would have them shed each other.

## Cost

None.

## Tests

`YjsLoadQueueTest.slowReadersOfOneDocumentHoldTheMemory_onlyItsOwnLoadsWait`.
