import { isControl, json, must, person, play, show } from './rig.mjs'

await play(async () => {
  const [boss, client] = [await person('boss'), await person('client')]
  const { payroll } = await json('payroll', 'create', '--year', 2027, '--federal', 20, '--state', 0, '--social', 0, '--retirement', 0, ...boss.key)
  const [at, sent] = [['--payroll', payroll, ...boss.key], isControl ? '100.01' : '100.009999']
  await must('token', 'deposit', sent, '--to', payroll, '--reference', 'invoice', ...client.key)
  if ((await show('payroll', 'withdraw', sent, '--reference', 'all', ...at)).code !== 0) await show('payroll', 'withdraw', '100.00', '--reference', 'most', ...at)
  const { code, text } = await show('payroll', 'treasury', ...at)
  if (code !== 0 || !/\$/.test(text)) throw new Error(text)
  return /\$[0.,]*[1-9]/.test(text) && 'a part of what was sent to the firm cannot be paid out'
}, { limitS: 110 })
