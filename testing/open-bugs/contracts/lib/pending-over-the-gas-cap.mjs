import { abiOf, file, isControl, json, must, person, play, say, show, viem, write } from './rig.mjs'
import { boundOf, stranger } from './wide.mjs'

await play(async () => {
  const [boss, ann] = [await person('boss'), await person('ann', { gas: false })]
  const token = boss.at(file.token, abiOf('Token'))
  const victim = isControl ? boss.address : ann.address
  try {
    const { eve, credit } = await stranger(2 ** 29 + 2 ** 20)
    for (let i = 0; i < 60; i++) {
      await credit(victim)
      await eve.at(file.token, abiOf('Token')).call('wrap', viem.toHex(i, { size: 32 }), victim, 0n)
    }
  } catch (error) {
    if (!error.isRevert) throw error
    say(`the stranger is refused: ${error.message}`)
  }
  const pending = await token.read('pendingOf', ann.address)
  const gas = await ann.client.request({ method: 'eth_estimateGas', params: [{ from: ann.address, to: file.token, data: token.data('applyPending') }] })
  say(`Ann has ${pending.length} pending sums, with bounds of ${pending.map(boundOf).reduce((a, b) => a + b, 0) / 2 ** 37} balances. applyPending takes ${Number(gas)} gas`)

  // Only now does her own, honest employer pay her.
  const { payroll } = await json('payroll', 'create', '--year', 2027, '--federal', 20, '--state', 0, '--social', 0, '--retirement', 0, ...boss.key)
  const at = ['--payroll', payroll]
  await must('payroll', 'fund', 5000, ...at, ...boss.key)
  await must('payroll', 'hire', write('staff.csv', 'address,salary', `${ann.address},5000`), ...at, ...boss.key)
  await must('payroll', 'pay', write('pay.csv', 'address,bonus', `${ann.address},0`), '--period', '2027-01', '--yes', ...at, ...boss.key)
  await show('collect', ...at, ...ann.key)
  let relayed
  for (let i = 0; i < 2 && relayed?.code !== 0; i++) relayed = await show('token', 'withdraw', 100, '--reference', 'cash', '--timeout', 20, ...at, ...ann.key)

  await must('fund', ann.address)
  const order = { token: await ann.client.verifyToken({ address: file.token }), kind: 'unwrap', amount: 100_000_000n, reference: 'more', timeoutMs: 30_000 }
  const failure = await ann.client.moveTokens(order).then(() => '', (error) => `${error.name}: ${error.shortMessage} ${error.details ?? ''}`)
  say(`with gas of her own, the SDK's moveTokens: ${failure || 'done'}`)
  await show('token', 'withdraw', 100, '--reference', 'own', '--timeout', 20, ...at, ...ann.key)
  return (relayed.code !== 0 || failure) && 'Ann cannot spend pay that she got after the stranger had left'
}, { blockMs: 60 })
