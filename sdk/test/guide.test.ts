/** Follows docs/contracts.md as a reader would: saves its files, runs its commands, compares the output. */

import { execFile } from 'node:child_process'
import { mkdtemp, readFile, rm, symlink } from 'node:fs/promises'
import { tmpdir } from 'node:os'
import { delimiter, join, resolve } from 'node:path'
import { promisify } from 'node:util'
import { expect, onTestFinished, test } from 'vitest'

const run = promisify(execFile)
const checkout = resolve(import.meta.dirname, '../..')
const binary = process.env.VEILPAY_BIN ?? join(checkout, 'target/debug/veilpay')

function parse(guide: string) {
  const script = ['set -euo pipefail']
  const outputs: string[] = []
  for (const [, language, file, body = ''] of guide.matchAll(
    /^```(\w+)(?: file=(\S+))?\n(.*?)^```$/gms,
  )) {
    if (file) script.push(`cat > ${file} <<'END_OF_FILE'\n${body}END_OF_FILE`)
    else if (language === 'sh') script.push(body)
    else if (language === 'text') outputs.push(body)
  }
  return { script: script.join('\n'), outputs }
}

test('the contract guide leads from an empty folder to a decrypted value', async () => {
  const { script, outputs } = parse(await readFile(join(checkout, 'docs/contracts.md'), 'utf8'))
  const home = await mkdtemp(join(tmpdir(), 'veilpay-guide-'))
  onTestFinished(async () => {
    await run(binary, ['down', '--dir', join(home, 'jar/.veilpay')]).catch(() => {})
    await rm(home, { recursive: true })
  })

  // This stands in for the guide's first block, which builds the checkout.
  await symlink(binary, join(home, 'veilpay'))
  const PATH = [home, join(checkout, '.tools/bin'), process.env.PATH].join(delimiter)
  const env = { ...process.env, VEILPAY: checkout, PATH }

  const { stdout } = await run('bash', ['-c', script], { cwd: home, env })
  expect(outputs).toHaveLength(1)
  expect(stdout).toContain(outputs[0])
})
