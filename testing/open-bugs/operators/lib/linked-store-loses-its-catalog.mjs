// `values` links to another disk, which is mounted and holds the store, but has lost the file `catalog`. CONTROL=1: no link.
import fs from 'node:fs'
import { CONTROL, main, say, sleep, until } from './rig.mjs'
await main(async (net) => {
  await net.found(); await net.startAll()
  const app = await net.app(2e8, 1e6), p = app.program(), v = p.kept(p.mul(p.constant(6), 7))
  await app.run([p]); await app.read(v); await sleep(3000)
  const [name] = net.ops, values = net.at(name, 'data/values')
  await net.stop(name, 'SIGTERM')
  if (!CONTROL) { fs.renameSync(values, net.at(name, 'disk')); fs.symlinkSync(net.at(name, 'disk'), values) }
  fs.rmSync(`${values}/catalog`); say('values holds', fs.readdirSync(values)); net.start(name)
  const isComplete = async () => (await net.status(0))?.stage === 'complete'
  await until(async () => net.ended.length || isComplete(), 40)
  say(await net.brief(), net.log(name).trim().split('\n').at(-1))
  return !(await isComplete())
})
