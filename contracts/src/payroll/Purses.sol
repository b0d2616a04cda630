// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Token} from "../token/Token.sol";
import {Backing} from "./Backing.sol";

/// @title The tokens of an employer that is a contract wallet
/// @notice Its reader holds them, and a new signer of the wallet means a new reader. They follow only
/// from a key that has agreed, since a firm can name anybody as its reader.
abstract contract Purses is Backing {
    /// @dev Of `Token.handOver`. They take a year's withholdings, within Ethereum's cap on gas.
    uint256 private constant ROUNDS = 5;

    error NotAPurse(address key);

    /// @notice Says that all the caller's tokens are the employer's.
    function dedicatePurse() external backed {
        address key = _sender();
        require(key == _purseOf(_officers) && key != _officers.employer, NotAPurse(key));
        if (_purses.length == 0 || _purses[_purses.length - 1] != key) _purses.push(key);
        _token.dedicate(key, _officers.employer);
    }

    /// @notice Moves a former reader's tokens to the present one.
    /// @param end As for `Token.handOver`.
    function recoverPurse(address former, uint256 end) external only(WITNESSES) backed {
        require(_isRecoverable(former), NotAPurse(former));
        _token.handOver(former, _purseOf(_officers), end);
    }

    /// @notice The same for the latest of them, if it may. The step that changes the reader ends with this.
    function recoverLatestPurse() external approved {
        if (_purses.length == 0 || !_isRecoverable(_purses[_purses.length - 1])) return;
        for (uint256 i; i < ROUNDS; ++i) {
            _token.handOver(_purses[_purses.length - 1], _purseOf(_officers), type(uint256).max);
        }
    }

    /// @return isDedicated Whether the present reader has called `dedicatePurse`.
    /// @return formers Those that `recoverPurse` may take from.
    function purses() external view returns (bool isDedicated, address[] memory formers) {
        formers = new address[](_purses.length);
        uint256 count;
        for (uint256 i; i < _purses.length; ++i) {
            isDedicated = _purses[i] == _officers.reader;
            if (_isRecoverable(_purses[i])) formers[count++] = _purses[i];
        }
        assembly ("memory-safe") {
            mstore(formers, count)
        }
    }

    function _isRecoverable(address key) private view returns (bool) {
        bool isKnown;
        for (uint256 i; i < _purses.length && !isKnown; ++i) {
            isKnown = _purses[i] == key;
        }
        return isKnown && key != _purseOf(_officers) && _hasKey(_purseOf(_officers))
            && _token.dedicatedTo(key) == _officers.employer && !_isInUseAgain(address(this), key);
    }
}
