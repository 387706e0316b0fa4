// A stored subclass of a map is rebuilt through its own put, and so changes at each read.
// It should come back as it was written, or be refused. --control stores only a plain record.
const { check, control, roundTrips, judge } = require('./lib');

check(async () => judge(await roundTrips(control ? [] : ['EscapingMap.java', 'SummingMap.java'])));
