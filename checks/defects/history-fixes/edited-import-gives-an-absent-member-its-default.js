// Happens: TypeScript stores a value without an optional member that has an @ifAbsent. Another member is edited in the export. The import succeeds, and the absent member now reads as the default: a plan that never expired has 30 days.
// Should: it stays absent, or the line is refused as uncertain. With --control the values are not edited.
const { check, defect, build } = require('./lib');
const { importEdited } = require('./lib/edited');

check(async () => {
  const { refusal, both } = await importEdited(await build('member.ts'), 'member');
  if (refusal) return `the line is refused: ${refusal}`;
  const [was, is] = await both('expiry');
  if (is.text !== was.text) defect(`the expiry was ${was.text}, and is ${is.text}`);
  return `it reads as ${is.text}`;
});
