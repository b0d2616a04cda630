import type { Address, Hex } from 'viem'
import { parseAccount } from 'viem/utils'
import { carryInputs, valueOfLimbs } from '../cipher/carries.ts'
import type { Context } from '../context.ts'
import { AccountRequiredError, CarriesTooLargeError, NegativeValueError } from '../errors.ts'
import type { Wait } from '../gateway/wait.ts'
import { type Handle, MAX_LIMBS, shapeOf } from '../handle.ts'
import { at, times } from '../lists.ts'
import { type App, hasGranted, verifyHolding } from './apps.ts'
import { type DecryptParameters, decryptLimbs } from './decrypt.ts'
import { encryptInput } from './encryptInput.ts'

export type EncryptCarriesParameters = DecryptParameters & {
  /** The contract that will call `Veil.normalize`. */
  app: App
  /** Who will call it. The account that reads by default. */
  sender?: Address
}

/** The inputs hide the parts of this one sum, and of no other. */
export type Carries = { sum: Handle; inputs: Hex[] }

export async function encryptCarries(
  context: Context,
  parameters: EncryptCarriesParameters,
  wait: Wait,
): Promise<Carries[]> {
  const { opened, encrypt } = await openFor(context, parameters, wait)
  const carriesOf = async (sum: Handle, i: number) => {
    const { limbs, bound } = shapeOf(sum)
    const values = carryInputs(at(opened, i), bound)
    if (!values) throw new CarriesTooLargeError(sum)
    return { sum, inputs: await Promise.all(values.map((value) => encrypt(value, limbs - 1))) }
  }
  return Promise.all(parameters.handles.map(carriesOf))
}

export type EncryptWitnessParameters = Omit<EncryptCarriesParameters, 'handles'> & {
  handle: Handle
  /** What the contract subtracts from the handle first, as one input or constant. */
  less?: bigint
}

/** The arguments of `Veil.checkNotNegative`. */
export type Witness = { witness: Hex; carries: Hex[] }

export async function encryptWitness(
  context: Context,
  { handle, less = 0n, ...reading }: EncryptWitnessParameters,
  wait: Wait,
): Promise<Witness> {
  const { opened, encrypt } = await openFor(context, { ...reading, handles: [handle] }, wait)
  const limbs = at(opened, 0)
  const value = valueOfLimbs(limbs) - less
  if ((value | less) >> 64n !== 0n) throw new NegativeValueError()
  const byteOf = (number: bigint, i: number) => (number >> BigInt(8 * i)) & 255n
  const left = times(MAX_LIMBS, (i) => (limbs[i] ?? 0n) - byteOf(less, i) - byteOf(value, i))
  const carries = carryInputs(left, shapeOf(handle).bound + 2n * 255n)
  if (!carries) throw new CarriesTooLargeError(handle)
  return {
    witness: await encrypt(value, MAX_LIMBS),
    carries: await Promise.all(carries.map((carry) => encrypt(carry, MAX_LIMBS - 1))),
  }
}

/** Gives the handles' limbs, and the way to encrypt what follows from them. */
async function openFor(
  context: Context,
  { app, account = context.client.account, sender, ...reading }: EncryptCarriesParameters,
  wait: Wait,
) {
  if (!account) throw new AccountRequiredError()
  const reader = parseAccount(account).address
  // Carries say much about a value, so they go only to an app that holds it already. The ledger does
  // not show what is in a kept list, but an app that granted a value has held it.
  const verify = async (handle: Handle) => {
    const list = [...(reading.grants ?? []), reading.handles].find((list) => list.includes(handle))
    if (!list || !(await hasGranted(context, app, reader, list)))
      await verifyHolding(context, { app, handle })
  }
  await wait.forLedger(() => Promise.all(reading.handles.map(verify)))
  const opened = await decryptLimbs(context, { ...reading, account }, wait, 'none')
  const encrypt = async (value: bigint, limbs: number) =>
    (await encryptInput(context, { app: app.address, sender: sender ?? reader, value, limbs }))
      .input
  return { opened, encrypt }
}
