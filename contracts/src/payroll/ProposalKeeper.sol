// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Veil, eint} from "../Veil.sol";
import {Signatures} from "../lib/Signatures.sol";
import {IERC1271} from "./Approvals.sol";
import {SECRET_LIMBS} from "./Types.sol";

/// @title The key of two officers' proposals, while their firm runs the code of 0.2.0
/// @notice That code cannot keep one, as `Secrets` does. This is an application of its own, so it
/// needs no release. Its address follows from its creator, the firm and the two who may read.
contract ProposalKeeper {
    bytes32 private constant READER_TYPE = keccak256("PayrollProposalReader(address reader)");

    address private immutable _creator;
    address private immutable _reader;
    address private immutable _approver;
    eint[2] private _key;

    error NotAnOfficer(address sender);
    error NotSignedBy(address signer);

    constructor(address decryption, address reader, address approver) {
        Veil.connect(decryption);
        (_creator, _reader, _approver) = (Veil.creator(), reader, approver);
    }

    /// @notice Keeps the key, unless it has one.
    function keep(bytes[2] calldata halves, address sponsor) external {
        require(msg.sender == _creator, NotAnOfficer(msg.sender));
        if (_key[0].isInitialized()) return;
        Veil.nameSponsor(sponsor);
        for (uint256 i; i < 2; ++i) {
            _key[i] = Veil.fromExternal(halves[i], SECRET_LIMBS).allowThis();
        }
        _show(_reader);
        _show(_approver);
    }

    /// @notice Grants it to the key that reads for an approver who is a contract wallet.
    function show(address reader, bytes calldata signature) external {
        bytes32 digest = Signatures.digest(keccak256(abi.encode(READER_TYPE, reader)));
        require(
            Signatures.signer(digest, signature) == _approver
                || IERC1271(_approver).isValidSignature(digest, signature)
                    == IERC1271.isValidSignature.selector,
            NotSignedBy(_approver)
        );
        _show(reader);
    }

    function key() external view returns (eint[2] memory) {
        return _key;
    }

    function _show(address reader) private {
        _key[0].allowReadForever(reader);
        _key[1].allowReadForever(reader);
    }
}
