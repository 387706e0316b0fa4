// Adds to the common library: the jars of this folder's types.
const path = require('path'), common = require('../../lib');

/** Options for a cluster that starts quickly. */
const SMALL = { heap: '512m', flags: ['--warm-up=false'] };

module.exports = { ...common, SMALL, jar: name => common.jar(path.resolve(__dirname, '../types', name)) };
