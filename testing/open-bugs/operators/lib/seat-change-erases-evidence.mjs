// The fourth of five operators signs one wrong vote. An honest operator before it then leaves. CONTROL=1: one after it leaves.
import { front, startBehind } from './front.mjs'
import { CONTROL, main, need, say, sleep } from './rig.mjs'
await main(async (net) => {
  await net.found({ operators: 5, blockMs: 200 })
  const liar = await front(net, net.ops[3]); await startBehind(net, [liar])
  const keys = [...net.args.keys()].filter((it) => it.startsWith('key-')), ask = (path) => Promise.all(net.json.key_nodes.map((it) => net.get(it.url + path)))
  await need('key nodes', async () => (await ask('/v1/status')).every((it) => it?.operators_up === 5), 60)
  const app = await net.app(2e8, 1e6), p = app.program(), v = p.mark(p.kept(p.constant(4200)))
  liar.lie = async (kind, m) => { if (kind === 'results' && m.kind === 0) { m.it.votes.forEach((it) => it.digest.fill(7)); await liar.signVotes(m.it) } return m }
  await app.run([p]); if ((await app.read(v)) !== v.value) throw new Error('a wrong value')
  const holders = async () => (await ask('/v1/evidence')).filter((it) => JSON.stringify(it ?? []).includes(v.h)).length
  await need('evidence', async () => (await holders()) === keys.length, 20)
  liar.lie = (_, m) => m
  const liars = async () => JSON.stringify((await ask('/v1/status')).map((it) => it.liars))
  say(`all ${keys.length} key nodes hold the wrong vote, and name ${await liars()}`); await sleep(1000)

  const leaver = net.ops[CONTROL ? 4 : 0]; net.procs.get(leaver).told = true
  await Promise.all(keys.slice(0, 3).map((it) => net.cli(['committee', 'remove', net.json.operators[CONTROL ? 4 : 0].address, '--key', net.at(it, 'identity.key'), '--timeout', '30'])))
  await need('the change', async () => (await ask('/v1/status')).every((it) => it?.ready && it.wrong_votes.length === 4), 70)
  const sits = (await net.cli(['committee', 'show'])).out.toLowerCase().includes(liar.account.address.toLowerCase()), left = await holders()
  if (!sits) throw new Error('set-up: the liar should still sit')
  say(`${leaver} has left, and the liar still sits. ${left} key nodes hold the wrong vote, and they name ${await liars()}`)
  return left < keys.length
})
