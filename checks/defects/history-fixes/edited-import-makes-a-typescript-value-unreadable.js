// Happens: TypeScript stores a value that has a further member and lacks an optional one. Another member is edited in the export. The import succeeds, and the value can then be neither read nor replaced.
// Should: it reads as before, or the line is refused. With --control the values are not edited.
const { check, defect, build, write } = require('./lib');
const { importEdited } = require('./lib/edited');

check(async () => {
  const { a, refusal, both } = await importEdited(await build('member.ts'), 'member');
  if (refusal) return `the line is refused: ${refusal}`;
  const [was, is] = await both('contact');
  if (was.status === 200 && is.status !== 200) defect(`a read gets ${is.status} ${is.body?.detail}, and replacing it gets ${(await write(a, 'member/copy/replaceContact')).status}`);
  return `it reads as ${is.text}`;
});
