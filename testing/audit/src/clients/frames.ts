/** A gateway's reply in either encoding, read and written as docs/gateways.md describes it. */

import type { Hex } from 'viem'
import { must } from '../util.ts'
import { decode, decryptUpdate, encode } from '../wire.ts'

export type Update = ReturnType<typeof decryptUpdate.read>
export type Line = Update | { error: string; message: string; read?: number }

type Body = NonNullable<Response['body']>

/** The signal is the SDK's, which hangs up with it. */
export const encodingOf = ({ headers }: Response) =>
  headers.get('content-type') === 'application/x-ndjson'
    ? { read: jsonLines, write: (line: Line) => Buffer.from(`${JSON.stringify(line)}\n`) }
    : { read: frames, write: frameOf }

async function* jsonLines(body: Body, signal?: AbortSignal) {
  let unread = ''
  for await (const chunk of body.pipeThrough(new TextDecoderStream(), { signal })) {
    const lines = (unread + chunk).split('\n')
    unread = must(lines.pop())
    yield* lines.map((line): Line => JSON.parse(line))
  }
}

async function* frames(body: Body, signal?: AbortSignal) {
  let [unread, latest] = [Buffer.alloc(0), [] as Hex[]]
  const keys = new Map<number, Update['answers'][number]['shares'][number]['key']>()
  for await (const chunk of body.pipeThrough(new TransformStream(), { signal })) {
    unread = Buffer.concat([unread, chunk])
    while (unread.length >= 4 && unread.length >= 4 + unread.readUIntBE(1, 3)) {
      const frame = unread.subarray(4, 4 + unread.readUIntBE(1, 3))
      const line: Line = unread[0] === 0 ? decode(decryptUpdate, frame) : JSON.parse(`${frame}`)
      unread = unread.subarray(4 + frame.length)
      for (const group of 'answers' in line ? line.answers : []) {
        if (group.ciphertexts.length > 0) latest = group.ciphertexts
        group.ciphertexts = latest
        for (const share of group.shares) {
          share.key ??= must(keys.get(share.key_node))
          keys.set(share.key_node, share.key)
        }
      }
      yield line
    }
  }
}

function frameOf(line: Line) {
  const body = 'error' in line ? Buffer.from(JSON.stringify(line)) : encode(decryptUpdate, line)
  const head = Buffer.of(Number('error' in line), 0, 0, 0)
  head.writeUIntBE(body.length, 1, 3)
  return Buffer.concat([head, body])
}
