// Happens: a host has no free descriptor for 2 s, just as the effect of docs/messages.md first runs there. No effect on that host reaches an HTTPS server again, and it stays ready and keeps its objects.
// Should: effects run once the fault is over, there or on another host (42, 112). (With --control one effect runs before the fault.)
require('./lib').check(() => require('./lib/effects')(false));
