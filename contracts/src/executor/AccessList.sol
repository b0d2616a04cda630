// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IAppRegistry} from "../Veil.sol";
import {Debt, Debts, NO_DEBT} from "../lib/Debt.sol";
import {Tables} from "../lib/Tables.sol";
import {Words} from "../lib/Words.sol";
import {Proxies} from "../upgrades/Proxies.sol";
import {StoredTable} from "./KeptSteps.sol";
import {Loan, Loans} from "./Loans.sol";
import {Quotas} from "./Quotas.sol";
import {Holding, Right} from "./RevocableGrants.sol";

/// @title Who may use each handle, and the grants that can be revoked
/// @notice A right is the union of grants. Each grant belongs to its grantor: nobody else can
/// withdraw or weaken it, and revoking it does not touch what the grantee granted in turn.
/// Rights to read change only with an event, so the events alone tell who may read what.
/// @dev A right of use is a loan, a lasting grant, a place in a kept list or a table's kept step. Each
/// carries a debt, and each is made from the debt that `_requireUse` returns, or from a program's.
abstract contract AccessList is Quotas {
    /// @dev The hash has a slot to itself: whoever found two lists with one hash could keep one and
    /// recall the other, and so use any handles that it chose beforehand.
    struct KeptList {
        bytes32 hash;
        Debt debt;
        /// @dev Fills the second slot even without a debt, so that the gas is the same in either tier.
        bool isKept;
    }

    mapping(bytes32 handle => mapping(address account => Holding)) internal _holdings;
    mapping(address app => mapping(bytes32 name => KeptList)) private _kept;
    mapping(bytes23 id => StoredTable) internal _tables;
    mapping(uint32 number => address app) internal _appNumbered;
    mapping(uint256 number => mapping(address account => bool)) internal _isSharedWith;
    /// @dev On an upgraded network, what tells its firms and tokens from other contracts.
    IAppRegistry internal _registry;
    bytes32 internal _proxyCodeHash;

    event Granted(bytes32 handle, address account, address grantor, bool readOnly);
    event Revoked(bytes32 handle, address account, address grantor);

    error NotAllowed(bytes32 handle, address account);
    error NotResultsOfOneProgram();
    error NotKept(bytes32 name);

    /// @notice Lets `account` decrypt, compute on and grant `handle`.
    function allow(bytes32 handle, address account) external {
        _grant(handle, account, Right.Use);
    }

    /// @notice Lets `account` decrypt `handle`. Never weakens an earlier `allow`.
    function allowRead(bytes32 handle, address account) external {
        _grant(handle, account, Right.Read);
    }

    /// @notice Lets `account` compute on and grant `handle` until the transaction ends.
    /// @dev A loan is looked at first, so it must not hide a right with a smaller debt. And the
    /// account's own results stay as they are, or a lender could stop it from keeping them.
    function allowTransient(bytes32 handle, address account) external {
        Debt debt = _requireUse(handle);
        if (Loans.get(handle, account).serial() != 0) return;
        (bool isHeld, Debt held) = _rightOf(handle, account);
        Loans.set(handle, account, Loans.create(isHeld ? held.min(debt) : debt, 0));
    }

    /// @notice Withdraws the caller's own lasting grant to `account`, if there is one.
    /// @dev The caller need not hold the handle any more: a grant can always be taken back.
    function revoke(bytes32 handle, address account) external {
        if (_holdings[handle][account].remove(msg.sender)) {
            emit Revoked(handle, account, msg.sender);
        }
    }

    /// @notice Keeps the caller's right to use `handles` in two slots, in place of whatever it kept
    /// under `name`. They must be results of one program that it ran in this transaction.
    /// @dev Were operands allowed too, a program could pass one on without computing on it. Its
    /// checkpoint would then clear the debt of work that nobody has done.
    function keep(bytes32 name, bytes32[] calldata handles) external {
        require(handles.length != 0, NotResultsOfOneProgram());
        Loan first = Loans.get(handles[0], msg.sender);
        bool areAlike = Loans.count(handles, msg.sender, first) == handles.length;
        require(first.serial() != 0 && areAlike, NotResultsOfOneProgram());
        _kept[msg.sender][name] = KeptList(_hash(handles), first.debt(), true);
    }

    /// @notice Lets the caller use, until the transaction ends, the list that it kept under `name`.
    function recall(bytes32 name, bytes32[] calldata handles) external {
        KeptList storage list = _kept[msg.sender][name];
        require(list.hash == _hash(handles), NotKept(name));
        Loans.setAbsent(handles, msg.sender, Loans.create(list.debt, 0));
    }

    /// @notice Whether `app` has ever kept a list under `name` here.
    function hasKept(address app, bytes32 name) external view returns (bool) {
        return _kept[app][name].isKept;
    }

    /// @notice Whether `account` may compute on `handle` and grant it, at this point. A kept list
    /// counts only once it is recalled.
    function canUse(bytes32 handle, address account) external view returns (bool isHeld) {
        (isHeld,) = _rightOf(handle, account);
    }

    /// @dev Returns the distinct debts on the caller's rights, so that no program can shed one.
    function _requireUseOfAll(bytes memory handles) internal view returns (Debt[] memory debts) {
        debts = Debts.withRoom(handles.length / 32);
        unchecked {
            for (uint256 position; position + 32 <= handles.length; position += 32) {
                Debt debt = _requireUse(Words.wordAt(handles, position));
                if (Debt.unwrap(debt) != 0) Debts.insert(debts, Debt.unwrap(debt));
            }
        }
    }

    function _requireUse(bytes32 handle) internal view returns (Debt debt) {
        bool isHeld;
        (isHeld, debt) = _rightOf(handle, msg.sender);
        if (!isHeld) revert NotAllowed(handle, msg.sender);
    }

    /// @dev The rows of `KeptSteps.find`, or zero unless the table is `account`'s or shared with it.
    function _keptRight(bytes32 handle, address account) internal view returns (uint256, Debt) {
        if (!Tables.isInTable(handle)) return (0, NO_DEBT);
        // forge-lint: disable-next-line(unsafe-typecast)
        (uint256 rows, uint256 app, Debt debt) = _tables[bytes23(handle)].find(handle);
        bool isHeld = rows != 0 && (app == _apps[account].number || _isSharedWith[app][account]);
        return (isHeld ? rows : 0, debt);
    }

    function _rightOf(bytes32 handle, address account) private view returns (bool isHeld, Debt) {
        Loan loan = Loans.get(handle, account);
        if (loan.exists()) return (true, loan.debt());
        (uint256 rows, Debt debt) = _keptRight(handle, account);
        if (rows != 0) return (true, debt);
        Holding storage holding = _holdings[handle][account];
        if (holding.canUse()) return (true, holding.debt);
        return (_hasFirst && _bringsAlong(handle, account), NO_DEBT);
    }

    /// @dev The first executor does not tell a right's debt. So only the network's own firms and
    /// tokens, which run nothing there any more, may use here what they may use there.
    function _bringsAlong(bytes32 handle, address account) private view returns (bool) {
        bytes32 name = Proxies.nameOf(account, Proxies.ownReleases());
        if (name != "payroll" && name != "token") return false;
        (, bytes32 madeFrom) = _registry.originOf(account);
        return madeFrom == _proxyCodeHash && AccessList(_first).canUse(handle, account);
    }

    function _grant(bytes32 handle, address account, Right right) private {
        if (_holdings[handle][account].raise(msg.sender, right, _requireUse(handle))) {
            emit Granted(handle, account, msg.sender, right == Right.Read);
        }
    }

    function _hash(bytes32[] calldata handles) private pure returns (bytes32) {
        return keccak256(abi.encodePacked(handles));
    }
}
