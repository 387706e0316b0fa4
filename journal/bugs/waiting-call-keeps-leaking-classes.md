# A waiting call kept the classes that had filled the heap

**How it showed.** `QuarantineTest`, with an object that leaks into a static field, lost its node to an `OutOfMemoryError`. The first reload had freed the memory, and the second had not.

**The cause.** To pin each activation to one jar, `ReloadableType` had been deleted, and a request held its type's classes itself. Turns wait while the heap is nearly full,
so a request could be waiting through the reload, and keep the old classes and their static fields alive. `ReloadTest` and `AftermathTest` had guarded this by holding a type across a reload, and had been changed to fetch it anew.

**The fix.** A type is pinned to its jars, and not to one loading of them. `ReloadableType` is back for reloads of the same jars, and other jars get a new one. Both tests are as they were at 0af4bc01.
