// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

/// @title Whether the ledger has been restored from a backup
/// @notice A restore takes every counter back, so a signature that was used or voided in a lost
/// block would count again. The bundled ledger therefore leaves a mark. No other chain has one.
library Restores {
    /// @dev Nobody can find a key or a creation for this address, so only the ledger gives it code.
    address internal constant MARK = address(bytes20("veilpay: nonce floor"));

    /// @notice Zero until the first restore. Each restore raises it past any earlier mark, lost or
    /// not, by more than a counter can have grown meanwhile. It stays below 2^53.
    /// @dev Add it to a counter that signatures name, both where the counter is shown and where it
    /// is checked. Or store it with a request, and compare it before carrying the request out.
    function mark() internal view returns (uint64) {
        return _read(0);
    }

    /// @notice The height of the latest restore, or zero. It has revoked every revocable grant that
    /// was given below it.
    function height() internal view returns (uint64) {
        return _read(1);
    }

    function _read(uint256 slot) private view returns (uint64) {
        if (MARK.code.length == 0) return 0;
        (, bytes memory answer) = MARK.staticcall(abi.encode(slot));
        return abi.decode(answer, (uint64));
    }
}
