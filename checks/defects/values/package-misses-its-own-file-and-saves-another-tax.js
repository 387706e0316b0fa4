// Happens: a package loads one of its own files by require(path.join(__dirname, …)), and has a fallback. The file is not bundled, nothing fails or warns, and the object saves another result than Node computes.
// Should: "If a package requires one of its files in a way that esbuild cannot follow, the turn, the effect or the loading fails, and names the file." (With --control the hidden name is relative.)
const fs = require('fs');
const { check, defect, control, say, Cluster, THREE_NODES, project, tryBuild, write, show, refused } = require('./lib');

check(async () => {
  const folder = project(`${__dirname}/types/invoice.ts`), vat = `${folder}/node_modules/vat`;
  fs.mkdirSync(`${vat}/rates`, { recursive: true });
  for (const [name, text] of Object.entries({
    'package.json': '{"name": "vat", "version": "1.0.0"}',
    'index.d.ts': 'export function gross(cents: number, country: string): number;',
    'rates/de.js': 'module.exports = 19;',
    'index.js': `"use strict"; const path = require("path");
      exports.gross = (cents, country) => {
        const file = ${control ? '[".", "rates", country].join("/")' : 'path.join(__dirname, "rates", country)'};
        let percent = 0;
        try { percent = require(file); } catch (error) { if (error.code !== "MODULE_NOT_FOUND") throw error; }
        return cents + cents * percent / 100;
      };`,
  })) fs.writeFileSync(`${vat}/${name}`, text);
  const wanted = require(vat).gross(10000, 'de'), { zip, refusal } = await tryBuild(folder);
  if (!zip) throw new Error(refusal);
  const { a } = await Cluster.start(THREE_NODES, { apps: [zip], flags: ['--warm-up=false'] });
  const answer = await write(a, 'invoice/i/issue', { cents: 10000, country: 'de' });
  say(`Node computes ${wanted}, and the object ${show(answer)} ${answer.body?.detail ?? ''}`);
  if (answer.status === 200 && answer.body !== wanted) defect(`the object saved ${answer.body}, where Node computes ${wanted}`);
  if (answer.status !== 200 && !refused(answer)) throw new Error('no final answer');
  return 'the result is right, or the turn has failed';
});
