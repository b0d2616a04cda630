// The approver deposits under a reference, and the employer's page gives it again with another amount. In the control the employer's command does.
import { attempt, bug, cli, fine, isControl, open, people, treasury, usualFirm } from './office.mjs'

const { boss } = await usualFirm()
const [cfo] = await people('cfo')
await cli(null, `fund ${cfo}`)
const both = `--employer ${boss} --approver ${cfo}`
await cli('boss', `payroll officers ${both} --consent ${await cli('cfo', `payroll consent ${both}`)}`)
await cli('cfo', 'payroll fund 7000 --reference april')
if (isControl) await attempt('boss', 'payroll fund 7000.50 --reference april')
else await treasury(await open('boss', 'employer'), 'Deposit', '7000.50', 'april')
const added = Number((await cli('boss', 'payroll treasury')).treasury) - 100000
if (added !== 7000) bug(`one reference added $${added}`)
fine('the reference counted once')
