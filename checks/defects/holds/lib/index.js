module.exports = { ...require('../../lib'), ...require('../../operator/lib') };
