import type { Hex } from 'viem'
import { parseAccount } from 'viem/utils'
import { carryInputs } from '../cipher/carries.ts'
import type { Context } from '../context.ts'
import { AccountRequiredError, CarriesTooLargeError } from '../errors.ts'
import type { Wait } from '../gateway/wait.ts'
import { type Handle, shapeOf } from '../handle.ts'
import { at } from '../lists.ts'
import { type App, hasGranted, verifyHolding } from './apps.ts'
import { type DecryptParameters, decryptLimbs } from './decrypt.ts'
import { encryptInput } from './encryptInput.ts'

export type EncryptCarriesParameters = DecryptParameters & {
  /** The contract that will call `Veil.normalize`. The account that reads must also call it. */
  app: App
}

/** The inputs hide the parts of this one sum, and of no other. */
export type Carries = { sum: Handle; inputs: Hex[] }

export async function encryptCarries(
  context: Context,
  { app, account = context.client.account, ...reading }: EncryptCarriesParameters,
  wait: Wait,
): Promise<Carries[]> {
  if (!account) throw new AccountRequiredError()
  const sender = parseAccount(account).address
  // Carries say much about a value, so they go only to an app that holds it already. The ledger does
  // not show what is in a kept list, but an app that granted a value has held it.
  const verify = async (handle: Handle) => {
    const list = [...(reading.grants ?? []), reading.handles].find((list) => list.includes(handle))
    if (!list || !(await hasGranted(context, app, sender, list)))
      await verifyHolding(context, { app, handle })
  }
  await wait.forLedger(() => Promise.all(reading.handles.map(verify)))
  const opened = await decryptLimbs(context, { ...reading, account }, wait, 'none')
  const encrypt = async (sum: Handle, i: number) => {
    const { limbs, bound } = shapeOf(sum)
    const values = carryInputs(at(opened, i), bound)
    if (!values) throw new CarriesTooLargeError(sum)
    const encrypted = await Promise.all(
      values.map((value) =>
        encryptInput(context, { app: app.address, sender, value, limbs: limbs - 1 }),
      ),
    )
    return { sum, inputs: encrypted.map(({ input }) => input) }
  }
  return Promise.all(reading.handles.map(encrypt))
}
