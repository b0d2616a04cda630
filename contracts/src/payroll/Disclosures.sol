// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Program, Term, Veil, eint} from "../Veil.sol";
import {ReadAccess} from "../executor/ReadAccess.sol";
import {Restores} from "../lib/Restores.sol";
import {Bindings} from "./Bindings.sol";
import {Sums} from "./Sums.sol";
import {BONUSES, GROSS, NET} from "./Types.sol";

/// @title What auditors and tax authorities may see, and the firm's own statements
/// @dev An outsider is never granted one of the firm's sums, whose limbs would give away salaries
/// and bonuses, but a normalized copy. The firm supplies the carries, and cannot change a value.
abstract contract Disclosures is Sums {
    /// @notice What `Veil.normalize` needs for one sum, encrypted for `Bindings.firm`.
    struct Carries {
        /// @dev The handle that was opened to find them.
        eint sum;
        bytes[] inputs;
    }

    struct Outsider {
        address account;
        /// @dev `revocationsOf` it. So a grant that was approved before a revocation cannot land after it.
        uint256 revocations;
    }

    /// @dev Keeps a revocation within Ethereum's cap on gas, however much was disclosed.
    uint256 private constant MAX_REVOKED_AT_ONCE = 800;
    /// @dev The gross, and federal, state and social tax.
    uint256 private constant TAX_FIGURES = 4;
    /// @dev In `_disclosedAt`, the key of an outsider's latest grant of all.
    bytes32 private constant ANY_GRANT = 0;

    /// @param figures In the order of the run's books.
    event AuditorGranted(
        address indexed auditor, uint24 indexed run, uint32 payments, eint[] figures
    );
    /// @param figures The gross, and federal, state and social tax.
    event TaxAuthorityGranted(
        address indexed authority, address indexed account, uint16 year, eint[] figures
    );
    /// @param remaining How many handles the outsider still holds. Call again until it is zero.
    event AccessRevoked(address indexed outsider, uint256 remaining);

    error NotAnOutsider(address account);
    error UnknownRun(uint24 run);
    error NotPaidInYear(address account, uint16 year);
    error StaleCarries();
    error RevokedMeanwhile();

    /// @notice Lets an auditor read a run's books as they now stand.
    function grantAuditor(Outsider calldata auditor, uint24 run, Carries[] calldata carries)
        external
        approved
    {
        eint[] memory figures = _disclose(_booksOf(run), carries, auditor);
        _note(auditor.account, address(this), run);
        emit AuditorGranted(auditor.account, run, _runs[run].payments, figures);
    }

    /// @notice Lets a tax authority read a worker's gross pay and three taxes for a year, as they now stand.
    function grantTaxAuthority(
        Outsider calldata authority,
        address account,
        uint16 year,
        Carries[] calldata carries
    ) external approved {
        eint[] memory figures = _slice(_paidSums(account, year), 1 + GROSS, TAX_FIGURES);
        figures = _disclose(figures, carries, authority);
        _note(authority.account, account, year);
        emit TaxAuthorityGranted(authority.account, account, year, figures);
    }

    /// @notice Withdraws what an outsider was granted, and voids grants on their way.
    /// @dev Nobody chooses the handles, or the firm could revoke the rights that it needs to go on paying.
    function revokeAccess(address outsider) external only(OFFICERS) {
        ++_revocations[outsider];
        eint[] storage handles = _disclosed[outsider];
        for (uint256 i; i < MAX_REVOKED_AT_ONCE && handles.length != 0; ++i) {
            handles[handles.length - 1].revoke(outsider);
            handles.pop();
        }
        _disclosureBlocks[address(this)].push(uint64(block.number));
        emit AccessRevoked(outsider, handles.length);
    }

    /// @notice Grants the firm's reader two lists for each worker: the year's gross, four withholdings
    /// and bonuses, and its `extrasOf`. No advance enters any of them.
    function showYear(uint16 year, address[] calldata accounts) external only(INSIDERS) {
        _checkBatch(accounts.length);
        for (uint256 i; i < accounts.length; ++i) {
            eint[] memory sums = _paidSums(accounts[i], year);
            sums[1 + NET] = sums[BONUSES];
            Veil.allowReadForever(_slice(sums, 1 + GROSS, 1 + NET), _officers.reader);
            Veil.allowReadForever(_recallExtras(accounts[i], year), _officers.reader);
        }
    }

    /// @notice Grants a reader that is new the books of an earlier run.
    function showRun(uint24 run) external only(INSIDERS) {
        Veil.allowReadForever(_booksOf(run), _officers.reader);
    }

    /// @notice How often an outsider was revoked.
    function revocationsOf(address outsider) external view returns (uint256) {
        return _revocations[outsider];
    }

    /// @notice How many grants to an outsider are left to revoke.
    function disclosedTo(address outsider) external view returns (uint256) {
        uint256 latest = _disclosedAt[outsider][ANY_GRANT];
        eint[] storage handles = _disclosed[outsider];
        // The code of 0.2.0 noted no latest grant.
        if (latest == 0 && Restores.height() != 0 && handles.length <= MAX_REVOKED_AT_ONCE) {
            ReadAccess access = ReadAccess(address(Veil._executor()));
            for (uint256 i = handles.length; i != 0; --i) {
                if (access.canRead(eint.unwrap(handles[i - 1]), outsider)) return handles.length;
            }
            return 0;
        }
        return latest != 0 && latest < Restores.height() ? 0 : handles.length;
    }

    /// @notice The block of the latest grant of a worker's year, or of this firm's run, or 0.
    /// A restore of the ledger ends it.
    function disclosedAt(address outsider, address subject, uint24 yearOrRun)
        external
        view
        returns (uint256)
    {
        uint256 granted = _disclosedAt[outsider][keccak256(abi.encode(subject, yearOrRun))];
        return granted < Restores.height() ? 0 : granted;
    }

    /// @notice Where a client finds events without searching the ledger. For a worker, the blocks
    /// of its `TaxAuthorityGranted`. For this firm, those of `AuditorGranted` and `AccessRevoked`.
    /// A block is listed once for each event.
    function disclosureBlocks(address subject) external view returns (uint64[] memory) {
        return _disclosureBlocks[subject];
    }

    function _note(address outsider, address subject, uint24 yearOrRun) private {
        _disclosedAt[outsider][keccak256(abi.encode(subject, yearOrRun))] = block.number;
        _disclosedAt[outsider][ANY_GRANT] = block.number;
        _disclosureBlocks[subject].push(uint64(block.number));
    }

    function _disclose(eint[] memory sums, Carries[] calldata carries, Outsider calldata outsider)
        private
        returns (eint[] memory figures)
    {
        address reader = outsider.account;
        require(outsider.revocations == _revocations[reader], RevokedMeanwhile());
        // What insiders may read is granted for ever, so a revocation would only seem to work.
        bool isInsider =
            reader == address(this) || _rolesOf(reader) != 0 || _accountOf(reader) != address(0);
        require(!isInsider, NotAnOutsider(reader));
        require(carries.length == sums.length, LengthMismatch());
        figures = new eint[](sums.length);
        for (uint256 i; i < sums.length; ++i) {
            _disclosed[reader].push(figures[i] = _copy(sums[i], carries[i]).allowRead(reader));
        }
    }

    /// @dev A payment or a reorganization may have changed the sum since the firm opened it.
    function _copy(eint sum, Carries calldata carries) private returns (eint) {
        require(_isSame(carries.sum, sum), StaleCarries());
        require(carries.inputs.length == sum.carryInputs(), Veil.WrongCarryCount(sum.carryInputs()));
        Program memory p;
        Term copy = p.normalize(p.load(sum), sum.width(), carries.inputs);
        p.bindSenders(Bindings.firm());
        return p.runFor(copy);
    }

    function _booksOf(uint24 run) private returns (eint[] memory) {
        require(run != 0 && run <= _runCount, UnknownRun(run));
        return _recallBooks(run);
    }

    function _paidSums(address account, uint16 year) private returns (eint[] memory) {
        require(_wasPaidIn(account, year), NotPaidInYear(account, year));
        return _recallSums(account, year);
    }
}
