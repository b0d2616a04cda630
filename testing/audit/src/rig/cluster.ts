/** Real processes, and the things that can be done to them. Every fault goes into the record. */

import { existsSync, mkdirSync } from 'node:fs'
import { join } from 'node:path'
import { now, type RunRecord } from '../record.ts'
import { until } from '../util.ts'
import { Harness, type Process } from './harness.ts'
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
  /** Its votes must not cross a partition by way of the intruder. */
  isAcross = false
  process?: Process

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

const KILLED = -9
const running = (members: Member[]) => members.flatMap(({ process }) => process ?? [])

export class Cluster {
  readonly members: Member[] = []
  readonly #harness = new Harness()

  constructor(private readonly record: RunRecord) {}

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
      if (member.process) this.#harness.signal([member.process], 'SIGCONT')
      else this.#spawn(member)
    }
  }

  async ready(members = this.all('ledger', 'replica', 'operator', 'keynode', 'gateway')) {
    await Promise.all(members.map((member) => until(member.name, () => member.isReady())))
  }

  async kill(members: Member[], what = 'kill') {
    if (members.length > 0) this.note(what, members)
    await this.stop(members)
  }

  pause(members: Member[]) {
    this.note('pause', members)
    this.#harness.signal(running(members), 'SIGSTOP')
  }

  /** They lose the ledger, and go on answering everyone else. */
  cut(members: Member[]) {
    this.note('cut', members)
    for (const member of members) member.link?.cut()
  }

  async wipe(members: Member[]) {
    await this.kill(members, 'wipe')
    await Promise.all(members.map(({ dir }) => this.#harness.wipe(join(dir, 'data'))))
  }

  /** Keeps what a crash at this moment would leave on their disks. */
  async photograph(members: Member[]) {
    const copy = ({ dir, process }: Member) => {
      mkdirSync(join(dir, 'data'), { recursive: true })
      return this.#harness.copyDisk(process, join(dir, 'data'), join(dir, 'old'))
    }
    await Promise.all(members.map(copy))
  }

  async rewind(members: Member[]) {
    await this.kill(members, 'rewind')
    for (const { dir } of members.filter(({ dir }) => existsSync(join(dir, 'old'))))
      await this.#harness.rewind(join(dir, 'data'), join(dir, 'old'))
  }

  async stop(members = this.members) {
    this.#harness.signal(running(members), 'SIGKILL')
    const ending = async (member: Member) => {
      const child = member.process
      member.process = undefined
      const code = await child?.ended
      if (child && code !== KILLED) this.#endedByItself(member, code)
    }
    await Promise.all(members.map(ending))
  }

  #endedByItself({ name }: Member, code?: number) {
    this.record.mishaps.push(`${name} ended by itself at ${now()} ms (${code})`)
  }

  #spawn(member: Member) {
    const child = this.#harness.start(member.command, member.dir, join(member.dir, 'node.log'))
    member.process = child
    void child.ended.then((code) => {
      if (member.process !== child) return
      member.process = undefined
      this.#endedByItself(member, code)
    })
    if ((member.role === 'operator' || member.role === 'keynode') && !member.readsOtherSeat)
      this.#watchReturn(member, child).catch(() => {})
  }

  async #watchReturn(member: Member, child: Process) {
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
