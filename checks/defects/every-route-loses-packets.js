// Happens: half of the packets between any two regions are lost; no route is given up, and writes wait over 10 s for TCP's timers.
// Should: all replicas and hosts still reach each other, so no write waits more than 10 s (P5).
require('./lib/bad-links').badLinks({ links: ['ab', 'ba', 'ac', 'ca', 'bc', 'cb'], which: { percent: 50 }, seconds: 30, what: 'half of all packets are dropped' });
