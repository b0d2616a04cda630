/** After the faults: copies the final ledger into the record, and asks every operator for all it owes. */

import { readdir, readFile } from 'node:fs/promises'
import { join } from 'node:path'
import { type Hex, type RpcLog, toHex } from 'viem'
import { rpc } from './clients/ledger.ts'
import { CANARY } from './clients/load.ts'
import type { RunRecord } from './record.ts'
import type { Member } from './rig/cluster.ts'
import { hex, lower, must, sha256, unhex, until } from './util.ts'
import { replay } from './verdict/reference.ts'
import { ask, askManifest, calls } from './wire.ts'

/** Continues from where the last call stopped. */
export async function copyLedger(record: RunRecord, url: string) {
  const finalized = Number((await rpc(url, 'eth_getHeaderByNumber', 'finalized')).number)
  for (let block = record.blocks.length; block <= finalized; block++) {
    const { hash, parentHash, transactions } = await rpc(
      url,
      'eth_getBlockByNumber',
      toHex(block),
      false,
    )
    const receipts = await rpc<{ logs: RpcLog[] }[]>(url, 'eth_getBlockReceipts', toHex(block))
    record.blocks.push({ hash, parent: parentHash, transactions })
    for (const { address, topics, data, transactionHash } of receipts.flatMap(({ logs }) => logs)) {
      const tx = must(transactionHash)
      record.logs.push({ address: lower(address), topics, data, block, tx })
      if (lower(address) === record.network.contracts.checkpoints)
        record.checkpointCalls[tx] ??= (await rpc(url, 'eth_getTransactionByHash', tx)).input
    }
  }
}

/** Every operator must serve every block's manifest, and bytes that match it. */
export async function inspectOperators(record: RunRecord, operators: Member[]) {
  const batches = [...replay(record).emitted.keys()]
  const inspect = async ({ name, url }: Member) => {
    for (const batch of batches) {
      const manifest = await until(
        `${name}'s manifest of ${batch}`,
        () => askManifest(url, batch),
        30_000,
      )
      record.manifests[batch] ??= manifest
      if (JSON.stringify(manifest) !== JSON.stringify(record.manifests[batch]))
        record.gaps.push(`${name} has another manifest of batch ${batch}`)
      for (let from = 0; from < manifest.length; from += 1000) {
        const part = manifest.slice(from, from + 1000)
        const served = await ask(
          url,
          calls.ciphertexts,
          part.map(({ handle }) => handle),
        )
        const wrong = part.filter(
          ({ digest }, i) => !served[i] || hex(sha256(unhex(served[i] as Hex))) !== digest,
        )
        if (wrong.length > 0)
          record.gaps.push(`${name} lacks ${wrong.length} ciphertexts of batch ${batch}`)
      }
    }
  }
  await Promise.all(
    operators.map((operator) => inspect(operator).catch((error) => record.gaps.push(`${error}`))),
  )
}

export async function searchForPlaintext(record: RunRecord, members: Member[]) {
  const bigEndian = unhex(toHex(CANARY, { size: 8 }))
  const forms = [`${CANARY}`, CANARY.toString(16), bigEndian, Buffer.from(bigEndian).reverse()]
  for (const { dir } of members)
    for (const name of await readdir(dir, { recursive: true })) {
      const bytes = await readFile(join(dir, name)).catch(() => Buffer.alloc(0))
      if (forms.some((form) => bytes.includes(form)))
        record.filesWithPlaintext.push(join(dir, name))
    }
}
