# Running payroll's rules in the browser as WebAssembly

**Problem.** Every rule for files and periods was written in Rust and again in TypeScript, and a file of vectors held the two together. Reviewing a run adds sixteen kinds of finding, dates and overlapping periods. A second copy of those would have been the larger half of the work, and the place where the two clients come to differ.

## Options

| Option | For | Against |
|---|---|---|
| Write the review twice | No second toolchain | Every later rule costs double, and vectors cover only what somebody thought of |
| Write it in TypeScript, with a command line in Node | One copy | Loses the single program |
| **Write it in Rust, and compile that for the page** | One copy, and Rust's libraries for spreadsheets | A download, and a second toolchain |

## How it is built

- `apps/payroll-rules` has no IO. `apps/payroll-wasm` passes JSON to it and back, and `apps/web/src/payroll/rules.ts` gives that JSON its types. The rules already serialize for `--json`, so generated bindings would have added a dependency and saved one small file.
- The module is committed, like the contracts' artifacts, so only somebody who changes the Rust needs the second toolchain. `tools/wasm.sh` takes rustup's target if it is there, and otherwise conda-forge's.
- Rebuilding and comparing would need that toolchain in every check, and two compilers give different bytes. So a stamp hashes the sources, the locked versions and features that the module depends on, and the module itself. The check takes 0.4 s, and a cold build 23 s on four cores. It finds a forgotten build. It does not prove that a module came from its source.
- The module is fetched when an employer first chooses a file. A worker never loads it. The content security policy gained `wasm-unsafe-eval`, which allows no `eval` of text.

## What the review costs the page

It opens the treasury and the salary of everyone who is due, which takes one signature for each 128 values. They are kept for the session, so a corrected file asks for none. The review is made again when the button is pressed, and nothing is sent if its total, year or findings have changed.

## Still written twice

Which run a file belongs to (`plan.ts`), the names of earlier periods (`periods.ts`) and the search for rejected salaries (`terms.ts`) all read the ledger, and all go when a period becomes the only name of a payday. They were not ported.
