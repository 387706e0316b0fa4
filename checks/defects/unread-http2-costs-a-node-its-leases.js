// Happens: a stranger floods a node that has all roles and few cores with HTTP/2 streams that it never reads; now and then the node loses its leases, and writes wait over 10 s.
// Should: a flood does not keep other clients' writes waiting for 10 s.
require('./lib/from-outside').fromOutside('--further --rate 60 --objects 200 --faults unread-http2:105');
