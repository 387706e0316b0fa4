# A new id at a dead node's address kept objects out of reach

A tester found it, by using a dead node's machine again with an empty folder and a new id.

## How it showed

The successor became ready. But writes between it and a distant region then waited 11 to 37 s, again and again, until the old id had been removed.
It had 256 connections, and nothing was logged. No data was lost.

## What caused it

The other nodes went on dialling the dead id at its address, five times a second for each class of traffic. The hello did not say which node was wanted.
So both ends took each such connection for a new one between the caller and the successor. They moved their link to it and reported a lost link, which ends the calls that are under way.

## The fix

The hello of the end that dials now names the id that it expects. A node of the same cluster with another id hangs up without answering (`Transport.isMeantForAnother`), so the attempt fails like any other to a dead node.
A seed is dialled without a name, since any node may be at its address.
A node that has no map yet still takes such calls. They are how seeds that have lost their disks, and with them their ids, learn that they must not found a second cluster.

## What it cost

`Hello` has one more field, `callee`. Version d105f5d5 neither sends nor reads it, so the bug can still show between two nodes while either of them runs that version.

## Tests

`ReusedAddressTest` fails without the fix. `checks/defects/successor-at-a-dead-nodes-address.js` is the tester's case.
