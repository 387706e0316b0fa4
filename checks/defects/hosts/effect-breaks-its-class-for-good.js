// Happens: a host has no free descriptor for 2 s, just as an effect initialises a class with a static HttpClient. Every later effect that uses it fails, and the jars are never loaded afresh.
// Should: as for a turn, the host loads the jars afresh or stands aside (docs/objects.md; 42, 112). (With --control one effect runs before the fault.)
require('./lib').check(() => require('./lib/effects')(true));
