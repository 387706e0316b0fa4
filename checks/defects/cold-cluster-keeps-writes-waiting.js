// Happens: three nodes that have just started share four cores with their load, and a few writes wait over 10 s.
// Should: what cannot be served is refused, and no object goes without a write for 10 s.
require('./lib/from-outside').fromOutside('--rate 600 --faults socket-flood:700');
