// Builds the numbered releases of the four types. Each has one migration more than the one before, and older code fits every schema.
const fs = require('fs');
const path = require('path');
const run = require('util').promisify(require('child_process').execFile);

const ENTRIES = '(n INTEGER PRIMARY KEY, entry TEXT NOT NULL) STRICT';

/** Each migration leaves its number in the table `steps`, where one that ran twice or not at all would show. */
function migration(number) {
  const first = `CREATE TABLE entries ${ENTRIES}; CREATE TABLE ballast (id INTEGER PRIMARY KEY, pad TEXT); CREATE TABLE steps (step INTEGER)`;
  const later = [
    `ALTER TABLE ballast ADD COLUMN added${number} TEXT`,
    `CREATE TABLE rebuilt ${ENTRIES}; INSERT INTO rebuilt SELECT * FROM entries; DROP TABLE entries; ALTER TABLE rebuilt RENAME TO entries`,
    'CREATE INDEX by_entry ON entries (entry)',
  ];
  return `${number === 1 ? first : later[number % 3]}; INSERT INTO steps VALUES (${number})`;
}

async function buildJar(jdk, folder, number, migrations) {
  const sources = ['../Ledger.java', '../Filler.java', 'java/JavaCells.java', 'java/JavaSql.java'].map(source => path.join(__dirname, source));
  fs.writeFileSync(`${folder}/Release.java`, `interface Release { int NUMBER = ${number}; java.util.List<String> MIGRATIONS = java.util.List.of(${migrations}); }`);
  await run('nice', [`${jdk}/bin/javac`, '-parameters', '-cp', 'server/target/lib/*', '-d', `${folder}/classes`, `${folder}/Release.java`, ...sources]);
  await run('nice', [`${jdk}/bin/jar`, '--create', '--file', `${folder}/ledgers.jar`, '-C', `${folder}/classes`, '.']);
  return `${folder}/ledgers.jar`;
}

async function buildProject(folder, number, migrations) {
  fs.cpSync(path.join(__dirname, 'typescript'), folder, { recursive: true });
  fs.writeFileSync(`${folder}/tsconfig.json`, JSON.stringify({ extends: path.join(__dirname, 'typescript/tsconfig.json'), include: ['src'] }));
  fs.writeFileSync(`${folder}/src/release.ts`, `export const NUMBER: number = ${number};\nexport const MIGRATIONS = [${migrations}];\n`);
  await run('nice', ['typescript/build-project', folder]);
  return `${folder}/dist/objects.zip`;
}

/** Gives `{ number, files }`, where the files are the jar and the TypeScript project's archive. */
async function buildRelease({ jdk, dir }, number) {
  const folder = `${dir}/releases/${number}`;
  const migrations = Array.from({ length: number }, (_, i) => JSON.stringify(migration(i + 1))).join(', ');
  fs.mkdirSync(folder, { recursive: true });
  return { number, files: [await buildJar(jdk, folder, number, migrations), await buildProject(folder, number, migrations)] };
}

module.exports = { buildRelease };
