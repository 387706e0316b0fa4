// Each name has one of four types. JavaCells.java and ledger.ts choose in the same way.
const { hashCode } = require('../history');

const TYPES = ['java-cells', 'java-sql', 'script-cells', 'script-sql'];
const typeOf = name => TYPES[hashCode(name) & 3];
const usesSql = name => typeOf(name).endsWith('sql');

module.exports = { TYPES, typeOf, usesSql };
