# Options that only served scripts of the first release

**The problem.** 0.2.0 let a script of the first release run against a new firm unchanged. `fund --restart` became a deposit or a withdrawal of the difference, and five options were taken and ignored.
Independent tests found five bugs in that restart. One published the treasury.

| Option | Why not |
|---|---|
| Key the reference with the firm's secret | It cures the leak, and none of the other four. |
| A call that sets the treasury in one step | The firm would have to pull a secret amount from an ERC-20, whose transfers are public. |
| Refuse it | Chosen. `fund` and `withdraw` do the same, and each happens once for a reference. |

A firm that only keeps books keeps `--restart`. There it is one call, with a keyed reference, and the only way to correct a mistaken deposit.

`--again`, `--rest`, `--despite-run`, `--despite-change` and `--batch` are refused too. With `--again` a clerk asks to pay once more, and got exit 0 although nobody was paid.

**Cost.** Such scripts stop with exit 3 until the option is taken out.
