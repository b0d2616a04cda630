// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Signatures} from "../lib/Signatures.sol";
import {Typos} from "../lib/Typos.sol";
import {Backing} from "./Backing.sol";
import {Holder} from "./Types.sol";

/// @title The readers that contract wallets named under the code of 4cd33282 and 45467612
/// @notice Such a key got its wallet's money. Most followed from the wallet's signature, which may be
/// public. So it is credited nothing, and shown no new figure. Until the firm's own is replaced, the firm takes
/// no step, and no call that a reader may make. `Token.moveToWallet` moves the tokens.
///
/// That code let a firm or a worker name any key. So only the key's own word shows that its tokens are
/// a wallet's, and none are taken without it.
abstract contract EarlierReaders is Backing {
    error NoSharedReader(address key);

    /// @notice Hands the employer the tokens of a reader that has named several wallets, which the token
    /// has not kept apart. A client sends this only once its user has seen the others.
    /// @param end As for `Token.handOver`.
    function moveSharedTokens(address key, uint256 end) external only(WITNESSES) backed {
        bool isKnown;
        for (uint256 i; i < _dedicatedReaders.length; ++i) {
            isKnown = isKnown || _dedicatedReaders[i] == key;
        }
        // The key may have meant a wallet that has left office since.
        for (uint256 i; i < _depositors.length; ++i) {
            address former = _depositors[i];
            isKnown = isKnown && (Signatures.hasKey(former) || former == _officers.employer);
        }
        isKnown = isKnown && !Signatures.hasKey(_officers.employer);
        require(isKnown && _token.dedicatedTo(key) == address(_token), NoSharedReader(key));
        _token.handOverFromReader(key, _officers.employer, end);
    }

    /// @notice Those of a worker, or under the firm's own address of its employers. Zero stands for none.
    function earlierReadersOf(address party) external view returns (address[] memory keys) {
        bool isFirm = party == address(this);
        address[] storage known = isFirm ? _dedicatedReaders : _declared[party];
        keys = new address[](known.length + 1);
        for (uint256 i; i < known.length; ++i) {
            bool isReader =
                isFirm || _holders[party][known[i]] == Holder.Wallet && Signatures.hasKey(known[i]);
            if (isReader) keys[i] = known[i];
        }
        keys[known.length] = earlierReaderOf(party);
        if (keys[known.length] == address(0)) keys[known.length] = _earlierReaders[party];
    }

    /// @notice The one that is not replaced yet, or zero.
    function earlierReaderOf(address party) public view returns (address) {
        if (party == address(this)) return _hasEarlierReader() ? _officers.reader : address(0);
        return _hasEarlierReader(party) ? _workers[party].reader : address(0);
    }

    /// @dev Ends a worker's. What it has said of the tokens now holds for the wallet's own.
    function _retireEarlierReader(address account) internal {
        if (!_hasEarlierReader(account)) return;
        (address key, address wallet) = (_workers[account].reader, _ownerOf(account));
        (_earlierReaders[account], _workers[account].reader) = (key, wallet);
        _leftAt[account][key] = block.number;
        (Holder said, Holder own) = (_holders[account][key], _holders[account][wallet]);
        if (own == Holder.Unknown || own == Holder.Wallet) {
            if (said == Holder.Helper) _declare(account, wallet, Holder.Helper);
            if (said == Holder.Wallet) _declare(account, wallet, Holder.Worker);
        }
        // A signer's own key has agreed to one spare at most, and never to the wallet's other signers.
        address heir = _heirs[account][key];
        if (heir == address(0) || Typos.means(heir, wallet)) _heirs[account][key] = key;
    }

    function _declare(address account, address key, Holder holder) internal {
        if (_holders[account][key] == Holder.Unknown && key != account) {
            _declared[account].push(key);
        }
        _holders[account][key] = holder;
    }
}
