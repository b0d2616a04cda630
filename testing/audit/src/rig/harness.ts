/** Starts and harms nodes through `veilpay-harness`. See testing/harness/README.md. */

import { spawn } from 'node:child_process'
import { existsSync, statSync } from 'node:fs'
import { constants } from 'node:os'
import { createInterface } from 'node:readline'
import { fileURLToPath } from 'node:url'

/** `ended` gives the exit code, or the signal's number below zero. */
export type Process = { id: number; ended: Promise<number> }

function program() {
  const [newest] = ['release', 'debug']
    .map((profile) => new URL(`../../../../target/${profile}/veilpay-harness`, import.meta.url))
    .filter(existsSync)
    .sort((a, b) => statSync(b).mtimeMs - statSync(a).mtimeMs)
  if (!newest) throw new Error('veilpay-harness is not built: run `make programs`')
  return fileURLToPath(newest)
}

/** Its processes are killed when this one ends, however it ends. */
export class Harness {
  readonly #child = spawn(process.env.VEILPAY_HARNESS ?? program(), {
    stdio: ['pipe', 'pipe', 'inherit'],
  })
  readonly #replies = new Map<number, (error?: string) => void>()
  readonly #endings = new Map<number, (code: number) => void>()
  #lastId = 0

  constructor() {
    createInterface(this.#child.stdout).on('line', (line) => {
      const { id, error, ended, code } = JSON.parse(line)
      this.#replies.get(id)?.(error)
      this.#endings.get(ended)?.(code)
    })
    this.#child.on('exit', () => {
      throw new Error('veilpay-harness has ended')
    })
  }

  start(command: string[], dir: string, log: string): Process {
    void this.#order({ do: 'start', command, dir, log })
    const id = this.#lastId
    return { id, ended: new Promise((resolve) => this.#endings.set(id, resolve)) }
  }

  signal(processes: Process[], name: NodeJS.Signals) {
    const signal = constants.signals[name]
    void this.#order({ do: 'signal', processes: processes.map(({ id }) => id), signal })
  }

  /** Keeps what a crash at this moment would leave. */
  copyDisk(process: Process | undefined, data: string, copy: string) {
    return this.#order({ do: 'copy_disk', process: process?.id, data, copy })
  }

  rewind(data: string, copy: string) {
    return this.#order({ do: 'rewind', data, copy })
  }

  wipe(data: string) {
    return this.#order({ do: 'wipe', data })
  }

  #order(order: object) {
    const id = ++this.#lastId
    this.#child.stdin.write(`${JSON.stringify({ id, ...order })}\n`)
    return new Promise<void>((resolve, reject) =>
      this.#replies.set(id, (error) => (error ? reject(new Error(error)) : resolve())),
    )
  }
}
