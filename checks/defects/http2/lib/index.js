// Adds to the common library: a cluster with this folder's handler, and requests to it by Node's client of HTTP/2.
const path = require('path'), { NGHTTP2_CANCEL } = require('http2').constants;
const common = require('../../lib'), { connectHttp2 } = require('../../lib/http2');

async function mirrors() {
  const apps = [await common.jar(path.resolve(__dirname, '../types/Mirror.java'))];
  return common.Cluster.start(common.THREE_NODES, { apps, flags: ['--warm-up=false', '--partitions', '1'], heap: '512m' });
}

/** One attempt, which never rejects. `isWhole` says that the client saw an end and no error. `sending` may end the request in its own way. */
function ask({ session }, method, target, { headers, body, giveUpMs = 20000, sending = stream => stream.end(body) } = {}) {
  return new Promise(resolve => {
    const answer = { status: 0, headers: {}, text: '', isWhole: false };
    if (session.closed || session.destroyed) return resolve({ ...answer, error: 'the connection has ended' });
    const stream = session.request({ ':method': method, ':path': `/v1/http/mirror/${target}`, ...headers }, { endStream: method === 'GET' || method === 'HEAD', waitForTrailers: headers?.trailer !== undefined });
    const timer = setTimeout(() => { answer.error = 'given up'; stream.close(NGHTTP2_CANCEL); }, giveUpMs);
    stream.setEncoding('latin1').on('response', head => Object.assign(answer, { status: head[':status'], headers: head }))
      .on('data', data => answer.text += data).on('end', () => answer.isWhole = true).on('error', error => answer.error ??= error.message)
      .on('close', () => { clearTimeout(timer); resolve({ ...answer, isWhole: answer.isWhole && !answer.error, reset: stream.rstCode }); });
    if (!stream.writableEnded) sending(stream);
  });
}

module.exports = { ...common, connectHttp2, mirrors, ask };
