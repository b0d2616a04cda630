// Makes `npm pack` work in a fresh clone. It prints to stderr, since scripts take stdout for the tarball's name.

import { execSync } from 'node:child_process'
import { copyFileSync, existsSync } from 'node:fs'

const root = new URL('../../', import.meta.url)
// `npm pack` hands its own settings to scripts, among them its caller's folder.
const env = Object.fromEntries(
  Object.entries(process.env).filter(
    ([name]) => !/^npm_config_(local_prefix|workspace|dry_run)/.test(name),
  ),
)
const run = (command) => execSync(command, { cwd: root, env, stdio: ['ignore', 2, 2] })

if (!existsSync(new URL('node_modules', root))) run('npm ci --no-audit --no-fund')
run('npm run build -w sdk')
copyFileSync(new URL('LICENSE', root), new URL('sdk/LICENSE', root))
