/** A node's link to the ledger. While it is cut, bytes vanish and nobody is told. */

import { connect, createServer, type Socket } from 'node:net'

export class Relay {
  readonly #sockets = new Set<Socket>()
  #isCut = false

  constructor(host: string, port: number, targetPort: number) {
    createServer({ noDelay: true }, (near) => {
      const far = connect({ host, port: targetPort, noDelay: true })
      this.#forward(near, far)
      this.#forward(far, near)
    }).listen(port, host)
  }

  cut() {
    this.#isCut = true
  }

  heal() {
    if (this.#isCut) for (const socket of this.#sockets) socket.destroy()
    this.#isCut = false
  }

  #forward(from: Socket, to: Socket) {
    this.#sockets.add(from)
    from.on('data', (bytes) => this.#isCut || to.write(bytes))
    from.on('error', () => {})
    from.on('close', () => {
      this.#sockets.delete(from)
      if (!this.#isCut) to.end()
    })
  }
}
