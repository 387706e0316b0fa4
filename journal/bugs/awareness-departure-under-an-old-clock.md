# A Yjs client that left twice stayed visible

`YjsTest` failed once on a busy machine, with a departure that was never seen. We found the cause by reading, and did not reproduce it on real processes.

A client had left two sockets before the first was dropped. The edge announced its departure once, under the clock of whichever socket it came to last. If that was the
older one, the other clients ignored the message, and showed the client until their own time-out of 30 s. The departure now has the highest clock (`AwarenessTest`).
