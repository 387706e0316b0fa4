// Happens: a TypeScript value has a member that is declared as a Buffer. Another member is edited in the export. The import succeeds, and the code gets a Uint8Array, whose toString() gives "104,101,…" in place of the text.
// Should: it gets the declared type. With --control the values are not edited.
const { check, defect, build } = require('./lib');
const { importEdited } = require('./lib/edited');

check(async () => {
  const { refusal, both } = await importEdited(await build('member.ts'), 'member');
  if (refusal) return `the line is refused: ${refusal}`;
  const [was, is] = await both('text');
  if (is.text !== was.text) defect(`the text was ${was.text}, and is ${is.text}`);
  return `it reads as ${is.text}`;
});
