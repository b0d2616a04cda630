// A link with a delay each way, and no limit to its bandwidth.
import tcp from 'node:net'
const { from, to, ms } = JSON.parse(process.argv[2])
tcp.createServer((a) => {
  const b = tcp.connect(to, '127.0.0.1')
  for (const [x, y] of [[a, b], [b, a]]) x.setNoDelay(true).on('error', () => {}).on('data', (it) => setTimeout(() => y.write(it), ms)).on('close', () => setTimeout(() => y.destroy(), ms))
}).listen(from, '127.0.0.1')
