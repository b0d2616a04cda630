/** Signing in without a wallet, and saving the words that bring a key back. */

import { useState } from 'preact/hooks'
import { type Address, isAddressEqual } from 'viem'
import { shortHex } from '../format.ts'
import type { Door } from '../SignIn.tsx'
import { ownKeySession } from '../session.ts'
import { download } from '../ui/download.ts'
import { useLoad } from '../ui/hooks.ts'
import { Card, Failure, Notice } from '../ui/parts.tsx'
import { TextField } from '../ui/TextField.tsx'
import { keepKey, keptKeys, type OwnKey } from './ownKey.ts'
import { hasPasskeys, openPasskey, random } from './passkey.ts'
import { seedOf, wordsOf } from './words.ts'

const KEPT_BY = {
  passkey: 'Your passkey signs you in. If you lose it, only these words do.',
  browser:
    'This browser keeps your key, so whoever uses it can take your pay. Browsers also forget, and then only these words sign you in.',
  nobody: 'This browser keeps nothing, so you need these words each time that you sign in.',
}

export function NewKeyCard({ site, firm, enter, isBusy, error }: Door) {
  const [hasTried, setHasTried] = useState(false)
  const make = (triesPasskey: boolean) => {
    setHasTried(true)
    enter(async () => ownKeySession(site, firm(), await keepKey(site, firm(), { triesPasskey })))
  }
  return (
    <Card title="Set up your pay">
      <p>
        This takes a minute, and you need no app. Your phone makes a key that only you have, and may
        ask for your fingerprint, face or PIN.
      </p>
      <button type="button" class="primary" disabled={isBusy} onClick={() => make(true)}>
        Set up
      </button>
      {hasTried && Boolean(error) && (
        <>
          <Failure error={error} />
          <button type="button" disabled={isBusy} onClick={() => make(false)}>
            Go on without a passkey
          </button>
        </>
      )}
    </Card>
  )
}

export function SignInCard({ site, firm, linkedFirm, enter, isBusy, error }: Door) {
  const [[typed, setTyped], [keeps, setKeeps]] = [useState(''), useState(true)]
  const all = useLoad(() => keptKeys(site), []).result ?? []
  const kept = all.filter((it, i) => i === all.findIndex((other) => other.address === it.address))
  const open = (key: OwnKey, keptFor: Address) => ownKeySession(site, linkedFirm ?? keptFor, key)
  const byPasskey = async () => {
    const { seed, firm } = await openPasskey(site)
    return open({ seed, keptBy: 'passkey' }, firm)
  }
  const byWords = async () => {
    const seed = seedOf(typed)
    const key = keeps ? await keepKey(site, firm(), { seed, triesPasskey: true }) : undefined
    return ownKeySession(site, firm(), key ?? { seed, keptBy: 'nobody' })
  }
  return (
    <Card title="No wallet?">
      <p class="muted">The first time, open the link that your employer has sent you.</p>
      {kept.map((it) => (
        <button
          key={it.address}
          type="button"
          class={!linkedFirm || isAddressEqual(it.firm, linkedFirm) ? 'primary' : undefined}
          disabled={isBusy}
          onClick={() => enter(async () => open(await it.open(), it.firm))}
        >
          Use the key {shortHex(it.address)} in this browser
        </button>
      ))}
      {hasPasskeys() && (
        <button type="button" disabled={isBusy} onClick={() => enter(byPasskey)}>
          Use my passkey
        </button>
      )}
      <details>
        <summary>I have my 12 words</summary>
        <div class="stack">
          <TextField label="The 12 words, in order" isSecret value={typed} onInput={setTyped} />
          <label class="choice">
            <input type="checkbox" checked={keeps} onChange={() => setKeeps(!keeps)} />
            This device is mine. Keep my key on it.
          </label>
          <button type="button" disabled={isBusy} onClick={() => enter(byWords)}>
            Open my pay
          </button>
        </div>
      </details>
      <Failure error={error} />
    </Card>
  )
}

function Words({ ownKey: { seed, keptBy } }: { ownKey: OwnKey }) {
  const words = wordsOf(seed)
  const save = () => {
    const lines = words.map((word, i) => `${i + 1}. ${word}`).join('\n')
    const page = `${location.origin}/${location.search}#/worker`
    const text = `These words open your pay at ${page}\nWhoever has them can take your money.\n\n${lines}\n`
    download('veilpay-words.txt', text, 'text/plain')
  }
  return (
    <>
      <p>{KEPT_BY[keptBy]}</p>
      <ol class="words" translate={false}>
        {words.map((word, i) => (
          <li key={`${i} ${word}`}>{word}</li>
        ))}
      </ol>
      <Notice tone="warn">
        Whoever has them can take your money. Your employer never needs them, and cannot replace
        them.
      </Notice>
      <button type="button" onClick={save}>
        Save them as a file
      </button>
    </>
  )
}

/** Calls `onSaved` only once two of the words, which are then out of sight, were typed back. */
export function SaveWordsCard({ ownKey, onSaved }: { ownKey: OwnKey; onSaved: () => void }) {
  const [asked, setAsked] = useState<{ place: number; typed: string }[]>()
  const [isWrong, setIsWrong] = useState(false)
  const ask = () => {
    setIsWrong(false)
    setAsked([...random(2)].map((byte, half) => ({ place: 6 * half + (byte % 6), typed: '' })))
  }
  if (!asked)
    return (
      <Card title="Write down these 12 words">
        <Words ownKey={ownKey} />
        <button type="button" class="primary" onClick={ask}>
          I have saved them
        </button>
      </Card>
    )
  const words = wordsOf(ownKey.seed)
  const check = () =>
    asked.every(({ place, typed }) => typed.trim().toLowerCase() === words[place])
      ? onSaved()
      : setIsWrong(true)
  return (
    <Card title="Check your words">
      {asked.map(({ place, typed }) => (
        <TextField
          key={place}
          label={`Word ${place + 1}`}
          isSecret
          value={typed}
          onInput={(typed) =>
            setAsked((all) => all?.map((it) => (it.place === place ? { place, typed } : it)))
          }
        />
      ))}
      {isWrong && <Notice tone="bad">Those are not the words. Look at them again.</Notice>}
      <button type="button" class="primary" onClick={check}>
        Claim my pay
      </button>
      <button type="button" class="quiet" onClick={() => setAsked(undefined)}>
        Show the words again
      </button>
    </Card>
  )
}

export function WordsCard({ ownKey }: { ownKey: OwnKey }) {
  const [isShown, setIsShown] = useState(false)
  return (
    <Card title="Your 12 words">
      {isShown && <Words ownKey={ownKey} />}
      <button type="button" onClick={() => setIsShown(!isShown)}>
        {isShown ? 'Hide them' : 'Show them'}
      </button>
    </Card>
  )
}
