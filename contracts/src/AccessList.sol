// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Who may use, and who may read, each handle
/// @notice A right is the union of grants. Each grant belongs to its grantor: nobody else can
/// withdraw or weaken it, and revoking it does not touch what the grantee granted in turn.
/// Lasting rights change only with an event, so the events alone tell who may read what.
abstract contract AccessList {
    enum Right {
        None,
        Read,
        Use
    }

    /// @dev All that one account holds on one handle. It nearly always has a single grantor, which
    /// is kept here so that a grant costs one storage slot; any others go to `_laterGrants`.
    struct Holding {
        address firstGrantor;
        Right firstRight;
        uint40 laterReads;
        uint40 laterUses;
    }

    mapping(bytes32 handle => mapping(address account => Holding)) private _holdings;
    mapping(bytes32 handle => mapping(address account => mapping(address grantor => Right))) private
        _laterGrants;
    mapping(bytes32 handle => bool) private _public;

    event Granted(bytes32 handle, address account, address grantor, bool readOnly);
    event Revoked(bytes32 handle, address account, address grantor);
    event MadePublic(bytes32 handle);

    error NotAllowed(bytes32 handle, address account);

    /// @notice Lets `account` decrypt, compute on and grant `handle`.
    function allow(bytes32 handle, address account) external {
        _grant(handle, account, Right.Use);
    }

    /// @notice Lets `account` decrypt `handle`. Never weakens an earlier `allow`.
    function allowRead(bytes32 handle, address account) external {
        _grant(handle, account, Right.Read);
    }

    /// @notice Lets `account` compute on and grant `handle` until the transaction ends.
    function allowTransient(bytes32 handle, address account) external {
        _requireUse(handle);
        _lend(handle, account);
    }

    /// @notice Withdraws the caller's own lasting grant to `account`, if there is one.
    /// @dev The caller need not hold the handle any more: a grant can always be taken back.
    function revoke(bytes32 handle, address account) external {
        if (_replaceGrant(handle, account, Right.None)) emit Revoked(handle, account, msg.sender);
    }

    /// @notice Lets anyone decrypt `handle`, for ever. It lets nobody compute on it.
    function makePublic(bytes32 handle) external {
        _requireUse(handle);
        if (_public[handle]) return;
        _public[handle] = true;
        emit MadePublic(handle);
    }

    /// @notice Whether `account` may compute on `handle` and grant it, at this point.
    function canUse(bytes32 handle, address account) public view returns (bool) {
        if (_isLent(handle, account)) return true;
        Holding storage holding = _holdings[handle][account];
        return holding.firstRight == Right.Use || holding.laterUses != 0;
    }

    /// @notice Whether `account` may decrypt `handle`.
    /// @dev Transient rights do not count: they leave no event that could justify a release.
    function canRead(bytes32 handle, address account) public view returns (bool) {
        Holding storage holding = _holdings[handle][account];
        return holding.firstRight != Right.None || holding.laterReads != 0 || holding.laterUses != 0
            || _public[handle];
    }

    function canReadAll(bytes32[] calldata handles, address account) external view returns (bool) {
        for (uint256 i; i < handles.length; ++i) {
            if (!canRead(handles[i], account)) return false;
        }
        return true;
    }

    function isPublic(bytes32 handle) external view returns (bool) {
        return _public[handle];
    }

    function _requireUse(bytes32 handle) internal view {
        require(canUse(handle, msg.sender), NotAllowed(handle, msg.sender));
    }

    function _lend(bytes32 handle, address account) internal {
        bytes32 slot = _loanSlot(handle, account);
        assembly ("memory-safe") {
            tstore(slot, 1)
        }
    }

    function _grant(bytes32 handle, address account, Right right) private {
        _requireUse(handle);
        if (_replaceGrant(handle, account, right)) {
            emit Granted(handle, account, msg.sender, right == Right.Read);
        }
    }

    /// @dev Raises the caller's grant to `right`, or removes it if `right` is None.
    function _replaceGrant(bytes32 handle, address account, Right right)
        private
        returns (bool changed)
    {
        Holding memory holding = _holdings[handle][account];
        bool isVacant =
            holding.firstRight == Right.None && holding.laterReads == 0 && holding.laterUses == 0;
        // A vacated first place is given out again only when there are no later grants, or one
        // grantor could hold two grants and revoke just one.
        bool isFirst = isVacant || holding.firstGrantor == msg.sender;
        Right old = isFirst ? holding.firstRight : _laterGrants[handle][account][msg.sender];
        if (right == Right.None ? old == Right.None : old >= right) return false;

        if (isFirst) {
            holding.firstGrantor = right == Right.None ? address(0) : msg.sender;
            holding.firstRight = right;
        } else {
            _laterGrants[handle][account][msg.sender] = right;
            if (old == Right.Read) --holding.laterReads;
            if (old == Right.Use) --holding.laterUses;
            if (right == Right.Read) ++holding.laterReads;
            if (right == Right.Use) ++holding.laterUses;
        }
        _holdings[handle][account] = holding;
        return true;
    }

    function _isLent(bytes32 handle, address account) private view returns (bool lent) {
        bytes32 slot = _loanSlot(handle, account);
        assembly ("memory-safe") {
            lent := tload(slot)
        }
    }

    function _loanSlot(bytes32 handle, address account) private pure returns (bytes32 slot) {
        assembly ("memory-safe") {
            mstore(0, handle)
            mstore(32, shr(96, shl(96, account)))
            slot := keccak256(0, 64)
        }
    }
}
