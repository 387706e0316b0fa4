// Happens: a literal 60 becomes `val ttl: Long = 60`, and a stored member is now + ttl. Every stored value is refused. ac941e04 (--old) read ttl as 60.
// Should: it gets its declared default (values.md). (--control leaves the literal in the stored member.)
const { added, control } = require('./lib');
added({ kotlin: true, mustOpen: true, make: 'T("a")', text: '"${v.user} «${v.ttl}»"',
  type: `class T(val user: String«, @WhenAbsent("60") val ttl: Long = 60») { val expires = java.time.Instant.now().plusSeconds(${control ? '60' : '‹60›«ttl»'}) }` });
