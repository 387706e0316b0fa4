// Happens: a Java record has a member with @JsonIgnore, which is stored and exported. Another member is edited in the export. The import succeeds, and that member reads as null, though the line has it.
// Should: it keeps its value, or the line or the read is refused. With --control the values are not edited.
const { check, defect, jar } = require('./lib');
const { importEdited } = require('./lib/edited');

check(async () => {
  const { refusal, both } = await importEdited(await jar('Login.java'), 'login');
  if (refusal) return `the line is refused: ${refusal}`;
  const [was, is] = await both('hash');
  if (is.status === 200 && is.text !== was.text) defect(`the hash was ${was.text}, and is ${is.text}`);
  return `it reads as ${is.text}`;
});
