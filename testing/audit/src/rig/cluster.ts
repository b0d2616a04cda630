/** Real processes, and the things that can be done to them. Every fault goes into the record. */

import { type ChildProcess, spawn } from 'node:child_process'
import { once } from 'node:events'
import { existsSync, mkdirSync, openSync } from 'node:fs'
import { cp, rename, rm } from 'node:fs/promises'
import { join } from 'node:path'
import { now, type RunRecord } from '../record.ts'
import { must, sleep, until } from '../util.ts'
import type { Relay } from './relay.ts'

/** `ledger` is the ledger node in seat 0, and `replica` any other. Any of them may lead. */
export type Role = 'ledger' | 'replica' | 'operator' | 'keynode' | 'gateway' | 'nats' | 'worker'

export class Member {
  readonly name: string
  readonly dir: string
  readonly url: string
  command: string[] = []
  controlUrl = ''
  link?: Relay
  /** Its ledger endpoint is another replica than seat 0, and may be behind it. */
  readsOtherSeat = false
  process?: ChildProcess

  constructor(
    readonly role: Role,
    readonly index: number,
    root: string,
    readonly host: string,
    readonly port: number,
  ) {
    this.name = `${role}-${index}`
    this.dir = join(root, this.name)
    this.url = `http://${host}:${port}`
    mkdirSync(this.dir, { recursive: true })
  }

  async get(path: string) {
    return (await fetch(this.url + path, { signal: AbortSignal.timeout(5000) })).json()
  }

  async isReady() {
    return (await fetch(`${this.url}/readyz?alone`, { signal: AbortSignal.timeout(5000) })).ok
  }
}

export class Cluster {
  readonly members: Member[] = []

  constructor(private readonly record: RunRecord) {
    process.on('exit', () => this.stop())
  }

  all(...roles: Role[]) {
    return this.members.filter(({ role }) => roles.includes(role))
  }

  /** The ledger's leader, and the other replicas. */
  async ledgers(): Promise<[Member[], Member[]]> {
    const all = this.all('ledger', 'replica')
    const leads = async (member: Member) => {
      const reply = await fetch(`${member.url}/leader`, { signal: AbortSignal.timeout(5000) })
      if (!reply.ok) throw new Error(`${member.name} does not lead`)
      return member
    }
    const leader = await until('a leader', () => Promise.any(all.map(leads)))
    return [[leader], all.filter((member) => member !== leader)]
  }

  note(what: string, members: Member[] = []) {
    this.record.faults.push({ ms: now(), what, nodes: members.map(({ name }) => name) })
  }

  /** Starts those that are not running, wakes those that are paused and heals their links. */
  restore(members = this.members) {
    for (const member of members) {
      member.link?.heal()
      if (member.process) member.process.kill('SIGCONT')
      else this.#spawn(member)
    }
  }

  async ready(members = this.all('ledger', 'replica', 'operator', 'keynode', 'gateway')) {
    await Promise.all(members.map((member) => until(member.name, () => member.isReady())))
  }

  async kill(members: Member[], what = 'kill') {
    if (members.length > 0) this.note(what, members)
    await Promise.all(
      members.map(async (member) => {
        const child = member.process
        member.process = undefined
        if (child?.kill('SIGKILL')) await once(child, 'exit')
      }),
    )
  }

  pause(members: Member[]) {
    this.note('pause', members)
    for (const member of members) member.process?.kill('SIGSTOP')
  }

  /** They lose the ledger, and go on answering everyone else. */
  cut(members: Member[]) {
    this.note('cut', members)
    for (const member of members) member.link?.cut()
  }

  async wipe(members: Member[]) {
    await this.kill(members, 'wipe')
    await Promise.all(
      members.map(({ dir }) => rm(join(dir, 'data'), { recursive: true, force: true })),
    )
  }

  /** Keeps what a crash at this moment would leave on their disks. */
  async photograph(members: Member[]) {
    for (const member of members) member.process?.kill('SIGSTOP')
    await sleep(200)
    const copy = async ({ dir }: Member) => {
      await rm(join(dir, 'old'), { recursive: true, force: true })
      mkdirSync(join(dir, 'data'), { recursive: true })
      await cp(join(dir, 'data'), join(dir, 'old'), { recursive: true })
    }
    await Promise.all(members.map(copy))
    for (const member of members) member.process?.kill('SIGCONT')
  }

  async rewind(members: Member[]) {
    await this.kill(members, 'rewind')
    for (const { dir } of members.filter(({ dir }) => existsSync(join(dir, 'old')))) {
      await rm(join(dir, 'data'), { recursive: true, force: true })
      await rename(join(dir, 'old'), join(dir, 'data'))
    }
  }

  stop() {
    for (const member of this.members) {
      member.process?.kill('SIGKILL')
      member.process = undefined
    }
  }

  #spawn(member: Member) {
    const [program, ...args] = member.command
    const log = openSync(join(member.dir, 'node.log'), 'a')
    const child = spawn(must(program), args, { cwd: member.dir, stdio: ['ignore', log, log] })
    member.process = child
    child.on('exit', (code, signal) => {
      if (member.process !== child) return
      member.process = undefined
      this.record.mishaps.push(`${member.name} ended by itself at ${now()} ms (${code ?? signal})`)
    })
    if ((member.role === 'operator' || member.role === 'keynode') && !member.readsOtherSeat)
      this.#watchReturn(member, child).catch(() => {})
  }

  async #watchReturn(member: Member, child: ChildProcess) {
    const finalizedAtStart = this.record.finality.at(-1)?.block ?? 0
    await until(member.name, async () => {
      if (member.process !== child) return true
      const { ready, head } = await member.get('/v1/status')
      if (ready)
        this.record.returns.push({ node: member.name, finalizedAtStart, headWhenReady: head })
      return ready
    })
  }
}
