// Happens: a nested builder gains `long timeout = 30`. Stored values get 0 if the class also has a private constructor without parameters, as for Jackson, or (--inherited) if the builder inherits the field. With --scaled, build() passes timeout * 1000, and they get 30. That is saved.
// Should: they get what the builder passes, or are refused (values.md; 30). (--control has none of these.)
const { added, control } = require('./lib');
const way = control ? '' : ['--inherited', '--scaled'].find(it => process.argv.includes(it)) ?? '--empty', field = '«long timeout = 30;»';
added({ make: 'new T.Builder().build()', text: 'v.id« + ", timeout " + v.timeout»', type: `class T {
  String id; «long timeout;» ${way === '--empty' ? 'private T() {}' : ''}
  T(String id«, long timeout») { this.id = id; «this.timeout = timeout;» }
  static class BaseBuilders { ${way === '--inherited' ? field : ''} }
  static class Builder extends BaseBuilders { String id = "a"; ${way === '--inherited' ? '' : field}
    T build() { return new T(id«, timeout${way === '--scaled' ? ' * 1000' : ''}»); } } }` });
