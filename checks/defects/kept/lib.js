// The library of connect/, which here builds from this folder's types/.
const connect = require('../connect/lib');

module.exports = { ...connect, build: (name, options) => connect.build(`${__dirname}/types/${name}`, options) };
