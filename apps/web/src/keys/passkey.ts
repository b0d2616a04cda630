/**
 * Keeping a seed under a passkey, by WebAuthn's PRF extension. No server takes part.
 *
 * A new seed is the passkey's own secret. So nothing is stored, and it opens on every device that the passkey is synced
 * to. A seed that came from its words is stored in this browser, masked with that secret.
 */

import {
  type Address,
  concat,
  getAddress,
  type Hex,
  hexToBigInt,
  hexToBytes,
  numberToHex,
  slice,
  toHex,
} from 'viem'
import { shortHex } from '../format.ts'
import type { Site } from '../site.ts'
import { idOf, keep, read } from './store.ts'
import { SEED_BYTES } from './words.ts'

/** Every key that was made follows from this, so it never changes. */
const extensions = { prf: { eval: { first: new TextEncoder().encode('veilpay worker key') } } }
/** A passkey's user handle is one of these, the firm, and some random bytes. */
const [OWN_SEED, MASKS_A_SEED] = ['0x01', '0x02'] as const

export const random = (bytes: number) => crypto.getRandomValues(new Uint8Array(bytes))

const xor = (one: Hex, other: Hex) =>
  numberToHex(hexToBigInt(one) ^ hexToBigInt(other), { size: SEED_BYTES })

const maskIdOf = (site: Site, { rawId }: PublicKeyCredential) =>
  idOf(site, `mask ${toHex(new Uint8Array(rawId))}`)

function secretOf(credential: PublicKeyCredential): Hex | undefined {
  const first = credential.getClientExtensionResults().prf?.results?.first
  return first && toHex(new Uint8Array(first as ArrayBuffer).slice(0, SEED_BYTES))
}

function declined(cause: unknown): never {
  throw new Error('The passkey was cancelled, or this device has none.', { cause })
}

const ask = (allowCredentials: PublicKeyCredentialDescriptor[]) =>
  navigator.credentials
    .get({
      publicKey: {
        challenge: random(32),
        allowCredentials,
        userVerification: 'required',
        extensions,
      },
    })
    .catch(declined) as Promise<PublicKeyCredential>

/** A passkey needs a secure page, at a name and not at a number. */
export const hasPasskeys = () =>
  'PublicKeyCredential' in window && !/^[\d.]+$|^\[/.test(location.hostname)

async function mayHavePrf() {
  if (!hasPasskeys()) return false
  if ((await PublicKeyCredential.getClientCapabilities?.())?.['extension:prf'] === false)
    return false
  return PublicKeyCredential.isUserVerifyingPlatformAuthenticatorAvailable()
}

/** Gives the seed that the passkey keeps, which is a new one unless one is given. Nothing, if this device cannot. */
export async function makePasskey(site: Site, firm: Address, seed?: Hex): Promise<Hex | undefined> {
  if (!(await mayHavePrf())) return undefined
  // A passkey with the handle of another would replace it, and with it a key.
  const handle = concat([seed ? MASKS_A_SEED : OWN_SEED, firm, toHex(random(16))])
  const name = `Pay at ${shortHex(getAddress(firm))}, set up ${new Date().toLocaleString()}`
  const made = (await navigator.credentials
    .create({
      publicKey: {
        rp: { name: 'Veilpay' },
        user: { id: Uint8Array.from(hexToBytes(handle)), name, displayName: name },
        challenge: random(32),
        pubKeyCredParams: [-7, -8, -257].map((alg) => ({ type: 'public-key', alg })),
        authenticatorSelection: { residentKey: 'required', userVerification: 'required' },
        extensions,
      },
    })
    .catch(declined)) as PublicKeyCredential
  // Some authenticators give the secret only when they sign.
  const secret = made.getClientExtensionResults().prf?.enabled
    ? (secretOf(made) ?? secretOf(await ask([{ type: 'public-key', id: made.rawId }])))
    : undefined
  if (secret && seed) await keep(maskIdOf(site, made), xor(seed, secret))
  return secret && (seed ?? secret)
}

/** The seed of whichever passkey its user picks, and the firm that it was made for. */
export async function openPasskey(site: Site): Promise<{ seed: Hex; firm: Address }> {
  const credential = await ask([])
  const { userHandle } = credential.response as AuthenticatorAssertionResponse
  const [secret, handle] = [secretOf(credential), toHex(new Uint8Array(userHandle ?? []))]
  const lacking = new Error(
    'That passkey does not open your pay in this browser. Enter your 12 words.',
  )
  if (!secret) throw lacking
  if (handle.startsWith(OWN_SEED)) return { seed: secret, firm: slice(handle, 1, 21) }
  const mask = await read(maskIdOf(site, credential)).catch(() => Promise.reject(lacking))
  return { seed: xor(mask, secret), firm: slice(handle, 1, 21) }
}
