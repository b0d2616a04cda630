/** `crates/cipher`, as WebAssembly. The other files of this folder need it loaded. */

import { initSync } from '../../wasm/module.js'

export * as wasm from '../../wasm/module.js'

/** Points and scalars both take this much. */
export const ELEMENT_BYTES = 32

let isLoaded = false

/** The module comes as a script, which Node and every bundler can load with no set-up. */
export async function loadCipher(): Promise<void> {
  if (isLoaded) return
  const { base64 } = await import('./embedded.ts')
  if (isLoaded) return
  const text = atob(base64)
  const module = new Uint8Array(text.length)
  for (let i = 0; i < text.length; i++) module[i] = text.charCodeAt(i)
  initSync({ module })
  isLoaded = true
}
