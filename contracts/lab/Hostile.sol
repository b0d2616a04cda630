// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IDecryption, IExecutor} from "../src/Veil.sol";

/// @title The contract of one account of an attack in the benchmark
/// @notice Does only what is open to any contract. It calls the executor without the library,
/// which would cost gas and would not let it name the senders of its inputs.
contract Hostile {
    /// @dev One operation for each of the pad's three costs.
    enum Junk {
        Input,
        Mul,
        Constant
    }

    uint256 private constant JUNK_PER_SUM = 50;

    IExecutor private immutable _executor;
    address private immutable _owner;
    /// @dev The running sum of the junk, or the chain's last link.
    bytes32 private _tip;
    uint64 private _junkCount;

    /// @notice The owner may now request these.
    event Readable(bytes32[] handles);

    error NotOwner(address account);

    modifier onlyOwner() {
        require(msg.sender == _owner, NotOwner(msg.sender));
        _;
    }

    /// @param start What sums and chains start from, so that a right answer is not always zero.
    constructor(address decryption, uint64 start) {
        _executor = IExecutor(IDecryption(decryption).executor());
        _owner = msg.sender;
        _keep(_executor.constantOf(start));
    }

    /// @notice Emits `count` distinct operations that do not wait for each other, and sums them.
    /// After every 50 the owner may read the sum and its negation.
    function junk(Junk kind, uint64 count) external onlyOwner {
        (bytes32 sum, uint64 number) = (_tip, _junkCount);
        bytes32 factor = kind == Junk.Mul ? _executor.constantOf(number) : bytes32(0);
        for (uint256 i; i < count; ++i) {
            ++number;
            bytes32 next;
            // An empty input is rejected, but only after its pad is paid.
            if (kind == Junk.Input) next = _executor.input("", address(uint160(number)), 1);
            else if (kind == Junk.Mul) next = _executor.mul(factor, uint16(i));
            else next = _executor.constantOf(number);
            sum = _executor.add(sum, next);
            if (number % JUNK_PER_SUM == 0) {
                bytes32[] memory both = new bytes32[](2);
                (both[0], both[1]) = (sum, _executor.neg(sum));
                _show(both);
            }
        }
        _junkCount = number;
        _keep(sum);
    }

    /// @notice Adds `links` multiplications to the chain. The owner may read the last `shown`.
    /// @dev Only a factor of one leaves the bound as it is, and so lets a chain grow for ever.
    function extend(uint64 links, uint64 shown) external onlyOwner {
        (bytes32 link, bytes32[] memory last) = (_tip, new bytes32[](shown));
        for (uint256 left = links; left > 0; --left) {
            link = _executor.mul(link, 1);
            if (left <= shown) last[shown - left] = link;
        }
        _show(last);
        _keep(link);
    }

    /// @notice Lets the owner read `count` sums of two of these eight-limb inputs.
    function stock(bytes[] calldata inputs, uint64 count) external onlyOwner {
        bytes32[] memory terms = new bytes32[](inputs.length);
        for (uint256 i; i < inputs.length; ++i) {
            terms[i] = _executor.input(inputs[i], msg.sender, 8);
        }
        bytes32[] memory sums = new bytes32[](count);
        for (uint256 i; i < count; ++i) {
            sums[i] = _executor.add(terms[i / terms.length], terms[i % terms.length]);
        }
        _show(sums);
    }

    /// @notice Uses up all the gas that the transaction has, at once.
    function burn() external pure {
        assembly {
            invalid()
        }
    }

    function _show(bytes32[] memory handles) private {
        for (uint256 i; i < handles.length; ++i) {
            _executor.allowRead(handles[i], _owner);
        }
        emit Readable(handles);
    }

    function _keep(bytes32 tip) private {
        _executor.allow(tip, address(this));
        _tip = tip;
    }
}
