// An operator is frozen for 7,200 blocks, which is two hours at the usual pace. Its ledger endpoint is 50 ms away. CONTROL=1 restarts it instead of waking it.
import fs from 'node:fs'
import tcp from 'node:net'
import { CONTROL, freePort, main, need, say, sleep } from './rig.mjs'
await main(async (net) => {
  await net.found()
  const late = net.ops[3], file = net.at(late, 'node.toml'), port = await freePort()
  tcp.createServer({ noDelay: true }, (near) => {
    const far = tcp.connect({ host: '127.0.0.1', port: new URL(net.json.ledger).port, noDelay: true })
    for (const [from, to] of [[near, far], [far, near]]) from.on('data', (b) => setTimeout(() => to.write(b), 25)).on('error', () => {}).on('close', () => setTimeout(() => to.destroy(), 50))
  }).listen(port, '127.0.0.1')
  fs.writeFileSync(file, `ledger = "http://127.0.0.1:${port}"\n${fs.readFileSync(file, 'utf8').replace(/^ledger = .*\n/m, '')}`)
  await net.startAll()
  const app = await net.app(2e8, 1e6); let p = app.program(); const salary = p.kept(p.input(await app.encrypt(4200n, 4))); await app.run([p])
  if ((await app.read(salary)) !== 4200n) throw new Error('set-up: no first read')
  const pace = async (ms) => { const args = net.args.get('ledger-00'); args[args.indexOf('--block-ms') + 1] = `${ms}`; await net.stop('ledger-00', 'SIGTERM'); net.start('ledger-00'); return need('the ledger', () => net.head(), 20) }

  net.signal(late, 'SIGSTOP'); const from = await pace(5)
  while ((await net.head()) < from + 7200) { p = app.program(); p.add(salary, p.constant(await net.head())); await app.run([p]); await sleep(1000) }
  const head = await pace(250)
  await need('the others', async () => (await Promise.all([...net.json.operators.slice(0, 3), ...net.json.key_nodes, ...net.json.gateways].map((it) => net.get(`${it.url}/v1/status`)))).every((it) => it?.head > head), 30)
  await net.stop(net.ops[0]); say(`${late} returns after ${head - from} blocks, and the quorum needs it`)
  if (CONTROL) { await net.stop(late); net.start(late) } else net.signal(late, 'SIGCONT')
  p = app.program(); const pay = p.kept(p.mark(p.add(salary, p.constant(1)))); await app.run([p])
  const value = await app.read(pay, 15).catch((e) => e.shortMessage)
  say('a new payslip gives:', value); say(await net.brief())
  return value !== 4201n
})
