/**
 * A node's link to the ledger. While it is cut, bytes vanish and nobody is told. All links run on
 * one thread of their own, so that a busy audit does not slow them.
 */

import { connect, createServer, type Socket } from 'node:net'
import { isMainThread, parentPort, Worker } from 'node:worker_threads'
import { must } from '../util.ts'

type Route = { host: string; port: number; targetPort: number }
type Order = { route: Route; isCut: boolean }

let thread: Worker | undefined

export class Relay {
  constructor(private readonly route: Route) {
    this.heal()
  }

  cut() {
    this.#order(true)
  }

  heal() {
    this.#order(false)
  }

  #order(isCut: boolean) {
    thread ??= new Worker(new URL(import.meta.url))
    thread.postMessage({ route: this.route, isCut } satisfies Order)
  }
}

/** Returns the switch that cuts it. */
function open({ host, port, targetPort }: Route) {
  const sockets = new Set<Socket>()
  let isCut = false
  const forward = (from: Socket, to: Socket) => {
    sockets.add(from)
    from.on('data', (bytes) => isCut || to.write(bytes))
    from.on('error', () => {})
    from.on('close', () => {
      sockets.delete(from)
      if (!isCut) to.end()
    })
  }
  createServer({ noDelay: true }, (near) => {
    const far = connect({ host, port: targetPort, noDelay: true })
    forward(near, far)
    forward(far, near)
  }).listen(port, host)
  return (cut: boolean) => {
    if (isCut && !cut) for (const socket of sockets) socket.destroy()
    isCut = cut
  }
}

if (!isMainThread) {
  const switches = new Map<number, (cut: boolean) => void>()
  must(parentPort).on('message', ({ route, isCut }: Order) => {
    const setCut = switches.get(route.port) ?? open(route)
    switches.set(route.port, setCut)
    setCut(isCut)
  })
}
