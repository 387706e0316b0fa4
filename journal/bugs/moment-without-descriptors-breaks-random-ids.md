# A moment without descriptors broke `randomId()`

## How it showed

The tester of the record found it. A host was out of file descriptors at its first `randomId()`. Every later one there gave a final 500, and the host kept its objects. A search for its kind showed that such a host could not kill a Node process either.

## Cause

The JDK reads its cryptographic policy in a class's initialiser, and never tries a failed one again. `BrokenClasses` did not take that failure for an accident. The JDK also reads `/proc` before it kills a process, and does nothing if it cannot.

## Fix

A host initialises the JDK's cryptography, time zones, currencies, randomness and network library before any turn. Any other initialiser that fails for want of descriptors counts as an accident: the turn has not run, and the host loads the jars afresh or stands aside. `Worker.stop` sends the signal itself if the JDK has not.

## Cost

A little more work as a host starts.

## What is open

If an object's code catches the first failure of some other class, the JVM may keep too little of it to tell the accident.

Without descriptors the watchdog cannot read a Node process's CPU time either. An endless TypeScript turn then had no answer after 12 s. By reading, it gets the 15 s of overtime, and ends as not run.

The tester once saw "it ended its Node process" on a host without descriptors. That did not repeat in 3,049 calls during and around two such faults, so it is not known whether the lost signal explains it.

## Tests

`HostFaultsTest`, and `WorkersTest.noDescriptorIsFree_aWorkerCanStillBeKilled`.
