// Happens: a value whose type has @JsonTypeInfo loses its name in an event that is a list or a map, and in a result of a generic class. A debit then looks just like a credit.
// Should: it has its name, or the turn is refused. With --control the same values are members of a record, or the result is a plain list.
const { check, judge, control, say, until, jar, Cluster, THREE_NODES, write, read, connect, refused, show } = require('./lib');

check(async () => {
  const { a } = await Cluster.start(THREE_NODES, { apps: [await jar('Purse.java')] }), wrong = [];
  function expectName(what, text) {
    say(`${what}: ${text}`);
    if (!text.includes('"kind":"debit"')) wrong.push(`${what} with a Debit is ${text}`);
  }
  const succeeded = answer => {
    if (answer.status !== 200 && (control || !refused(answer))) throw new Error(`a call got ${show(answer)}`);
    return answer.status === 200;
  };
  for (const method of ['emitList', 'emitMap']) {
    const socket = await connect(a, `purse/${method}`);
    if (succeeded(await write(a, `purse/${method}/${method}`, { wrap: control }))) {
      expectName(`the event of ${method}`, await until(10, () => /"data":(.*)}$/.exec(socket.text)?.[1], 'an event'));
    }
  }
  const answer = await read(a, `purse/x/${control ? 'list' : 'page'}`);
  if (succeeded(answer)) expectName('a result', answer.text);
  return judge(wrong);
});
