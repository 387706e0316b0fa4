// Happens: a streamed body breaks off, because its effect fails or its owner dies. Over HTTP/2, Node's client sees an ordinary end and no error.
// Should: no client can take a part of a body for the whole.
const { check, defect, say, sleep, mirrors, ask, connectHttp2 } = require('./lib');

check(async () => {
  const cluster = await mirrors();
  const connection = await connectHttp2(cluster.a), unnoticed = [];
  const cases = [['its effect failed', 'one/spill', 'a', () => {}], ['its owner died', 'two/drip', 'b', () => cluster.b.kill()]];
  for (const [cause, target, home, fault] of cases) {
    const pending = ask(connection, 'POST', `${target}?tag=piece`, { headers: { 'tenure-home': home }, giveUpMs: 50000 });
    await sleep(3000);
    await fault();
    const answer = await pending;
    say(`${cause}: ${answer.status} ${answer.text}, and then ${answer.error ?? 'an ordinary end'}`);
    if (answer.status !== 200 || answer.error === 'given up') throw new Error(`no stream began and ended when ${cause}`);
    if (answer.isWhole) unnoticed.push(cause);
  }
  if (unnoticed.length) defect(`a part of a body passed for the whole when ${unnoticed.join(', and when ')}`);
  return 'every body that broke off ended with an error';
});
