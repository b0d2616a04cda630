import { availableParallelism } from 'node:os'
import { defineConfig } from 'vitest/config'

// No test asserts a speed. These limits only end one that hangs, even on two busy cores.
export default defineConfig(({ mode }) => ({
  test: {
    // The mode is `test`, unless a script such as `npm run measure` gives its own.
    include: [`{testing/audit,sdk,apps/web}/test/*.${mode}.ts`],
    testTimeout: 300_000,
    hookTimeout: 300_000,
    expect: { poll: { timeout: 120_000, interval: 100 } },
    // Most files start a network of their own, so each has three or four cores. What is measured has the machine to itself.
    maxWorkers: mode === 'test' ? Math.ceil(availableParallelism() / 3.6) : 1,
  },
}))
