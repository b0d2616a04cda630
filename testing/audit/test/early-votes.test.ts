/** What the audit makes of an operator that owes two votes, and must not push before block 8. */

import { once } from 'node:events'
import type { AddressInfo } from 'node:net'
import type { Hex } from 'viem'
import { expect, test } from 'vitest'
import { WebSocketServer } from 'ws'
import { votesAmiss } from '../src/encores.ts'
import { accept } from '../src/stream.ts'
import { streams } from '../src/wire.ts'

const filled = (byte: string, length = 32): Hex => `0x${byte.repeat(length)}`
const OWED = [filled('01'), filled('02')]

test.each([
  ['it pushes at that block', { head: 9, head_at_first_push: 8 }, 2, 0],
  ['it is still behind after its push', { head: 7, head_at_first_push: 7 }, 2, 1],
  ['it pushes early, and has caught up when it is asked', { head: 9, head_at_first_push: 7 }, 2, 1],
  ['it denies having pushed', { head: 9, head_at_first_push: null }, 2, 1],
  ['one vote never comes', { head: 9, head_at_first_push: 8 }, 1, 1],
])('%s', async (_, status, pushes, amiss) => {
  const server = new WebSocketServer({ host: '127.0.0.1', port: 0 })
  server.on('connection', (socket) => {
    const stream = accept(streams.results, socket)
    stream.onMessage = ({ add }) => {
      for (const handle of add.flat().slice(0, pushes))
        stream.send({ votes: [{ handle, digest: handle }], signature: filled('00', 65) })
      socket.close()
    }
  })
  await once(server, 'listening')
  const url = `ws://127.0.0.1:${(server.address() as AddressInfo).port}`
  const found = votesAmiss({ url, get: async () => status }, OWED, 8)
  expect(await found.finally(() => server.close())).toBe(amiss)
})
