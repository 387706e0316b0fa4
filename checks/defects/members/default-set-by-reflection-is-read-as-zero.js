// Happens: a constructor without parameters sets defaults by reflection. An added field is read as 0, which is saved. ac941e04 (--old) gave 100.
// Should: 100, or refused (30). (--control assigns it.)
const { added, control } = require('./lib');
added({ make: 'new T()', text: 'v.name« + ", limit " + v.limit»', type: `class T { String name = "a"; «public int limit;»
  T() { ${control ? '«limit = 100;»' : 'for (var f : getClass().getFields()) try { f.setInt(this, 100); } catch (IllegalAccessException e) { throw new IllegalStateException(e); }'} } }` });
