// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Posting} from "./Posting.sol";
import {AMOUNTS, EXTRAS, SUMS, Worker, Year} from "./Types.sol";

/// @title A worker's keys, and moving to another after losing one
/// @notice History and debts move only to an address that the worker named beforehand. The employer
/// has no part in it, or it could name itself. It can only dismiss, and hire a new address.
abstract contract WorkerKeys is Posting {
    event KeysChanged(address indexed account, address owner, address reader, address recovery);
    /// @param lines The six amounts, the bonus and any extras. The worker is granted them as one list.
    event Reissued(address indexed account, uint16 year, uint16 index, eint[] lines);

    error InvalidKey(address key);

    /// @notice Names the key that reads for a worker, which a contract wallet needs, and the address
    /// that may recover it, or zero.
    function setKeys(address account, address reader, address recovery) external {
        require(recovery != address(this), InvalidKey(recovery));
        _own(account).recovery = recovery;
        _setReader(account, reader);
    }

    /// @notice Makes the caller, whom the worker named for that, its owner. The old key can do nothing more.
    function recover(address account, address reader) external {
        (Worker storage worker, address sender) = (_workers[account], _sender());
        require(sender == worker.recovery, NotTheWorker(sender));
        // In a pay file an address stands for one worker. One that was hired meanwhile keeps its meaning.
        if (_accountOf(sender) == address(0)) _recovered[sender] = account;
        (worker.owner, worker.recovery) = (sender, address(0));
        _voidRequests(worker);
        _setReader(account, reader);
    }

    /// @notice Grants a worker's present reader the lines of any earlier payment, as best-effort work.
    /// @param payment With the very inputs that were paid, which the ledger's history has.
    function reissue(uint16 year, uint16 index, Payment calldata payment) external {
        _own(payment.account);
        Year storage record = _years[payment.account][year];
        Batch memory batch = _batchOf(record.entries[index].run, false);
        // The firm has no right to the sums of that time any more, and they follow from the lines.
        eint[] memory slip = _repeat(_zero, batch.recipe.sumsBefore.length);
        slip = _compute(batch, payment, _termsOf(payment.account, record, index), slip, false);
        require(_digestOfInputs(batch.recipe) == record.entries[index].inputs, UnknownPayment());

        eint[] memory lines = new eint[](AMOUNTS + 1 + (batch.isItemised ? EXTRAS : 0));
        for (uint256 i; i < lines.length; ++i) {
            lines[i] = slip[i < AMOUNTS ? i : i + SUMS];
        }
        Veil.allowReadForever(lines, _readerOf(payment.account));
        emit Reissued(payment.account, year, index, lines);
    }

    /// @notice Grants a worker's present reader its `sumsOf` a year, and its `extrasOf`, each as one list.
    function reissueYear(address account, uint16 year) external {
        _own(account);
        address reader = _readerOf(account);
        Veil.allowReadForever(_recallSums(account, year, new eint[](0)), reader);
        Veil.allowReadForever(_recallExtras(account, year), reader);
    }

    function _setReader(address account, address reader) private {
        require(reader != address(0), InvalidKey(reader));
        Worker storage worker = _workers[account];
        if (reader != _readerOf(account)) {
            worker.reader = reader;
            eint[2] memory secret = _profiles[account].secret;
            eint[7] memory values = [
                _salaryOf(account),
                worker.limit,
                worker.headroom,
                worker.owed,
                worker.drawnUnder,
                secret[0],
                secret[1]
            ];
            for (uint256 i; i < values.length; ++i) {
                _show(values[i], reader);
            }
        }
        emit KeysChanged(account, _ownerOf(account), reader, worker.recovery);
    }
}
