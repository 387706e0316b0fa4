// Happens: a turn calls deleteObject(), and emits a last event for which it only reads SQL. That saves a new, empty database, so the object stays in listings for good, and its public paths stay open. No fault is needed.
// Should: the object is gone, as it is after the same event without the read (objects.md, promise 35). (With --control the event has a constant.)
const fs = require('fs'), path = require('path'), { check, defect, control, tmp, THREE_NODES, jar, request, must, sleep } = require('../lib'), { secured, call, bearer } = require('../lib/secured');
check(async () => {
  const { a } = await secured(THREE_NODES, { heap: '512m', flags: ['--warm-up=false', '--partitions=1'], apps: [await jar(path.join(__dirname, 'types/Shelf.java'))] });
  await must(call(a, 'shelf/ann/add', { title: 'Emma' }));
  await must(call(a, 'shelf/ann/close', { asksSql: !control }));
  await sleep(2000);
  const { names } = await must(request(a, 'GET', '/v1/admin/objects/shelf', { headers: bearer(fs.readFileSync(path.join(tmp, 'admin.token'), 'utf8')) })), { status } = await request(a, 'GET', '/v1/http/shelf/ann/count');
  const text = `after the deletion the listing has ${JSON.stringify(names)}, and the public path answers ${status}`;
  return names.length || status !== 404 ? defect(text) : text;
});
