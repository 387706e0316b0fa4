// Happens: a T<Long> gains a member of its type parameter with @WhenAbsent("0"). Older values get an Integer there, and cannot be stored again.
// Should: it is a Long (values.md). (--control declares the member as Long.)
const { added, control } = require('./lib');

added({ mustOpen: true, make: 'new T(new Best<>(1L«, 0L»))', text: '"" + v.best().now()« + " " + ((Object) v.best().ever()).getClass()»',
  type: `record Best<N>(N now«, @WhenAbsent("0") ${control ? 'Long' : 'N'} ever») {} record T(Best<Long> best) {}` });
