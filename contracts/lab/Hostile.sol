// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IDecryption, IExecutor, eint} from "../src/Veil.sol";
import {Op} from "../src/lib/Handles.sol";
import {Words} from "../src/lib/Words.sol";

/// @title The contract of one account of an attack in the benchmark
/// @notice Does only what is open to any contract. It marks every value as awaited, and grants
/// for ever. It calls the executor without the library, which would cost gas and would not let it
/// name the senders of its inputs.
contract Hostile {
    /// @dev One operation for each of the pad's three costs.
    enum Junk {
        Input,
        Mul,
        Constant
    }

    uint64 private constant JUNK_PER_SUM = 50;
    uint256 private constant LIST = 32;
    // The format of a program is in Interpreter.sol.
    uint8 private constant VERSION = 1;
    uint16 private constant FIRST = 256;
    uint16 private constant SECOND = 257;

    IExecutor private immutable _executor;
    address private immutable _owner;
    /// @dev The running sum of the junk, or the chain's last link.
    eint private _tip;
    uint64 private _junkCount;

    error NotOwner(address account);

    modifier onlyOwner() {
        require(msg.sender == _owner, NotOwner(msg.sender));
        _;
    }

    /// @param start What sums and chains start from, so that a right answer is not always zero.
    /// @param sponsor Whose quota the accounts of an insider share, or zero.
    constructor(address decryption, uint64 start, address sponsor) {
        _executor = IExecutor(IDecryption(decryption).executor());
        _owner = msg.sender;
        _executor.nameSponsor(sponsor);
        _keep(_run(abi.encodePacked(Op.Constant, start), ""));
    }

    /// @notice Emits `count` distinct operations that do not wait for each other, and sums them.
    /// After every 50 the owner may read the sum and its negation.
    function junk(Junk kind, uint64 count, uint16 inputBytes) external onlyOwner {
        bytes[] memory inputs = new bytes[](kind == Junk.Input ? 1 : 0);
        if (kind == Junk.Input) inputs[0] = _noise(inputBytes);
        (eint sum, uint64 number) = (_tip, _junkCount);
        bytes memory factor;
        if (kind == Junk.Mul) {
            factor = abi.encode(_run(abi.encodePacked(Op.Constant, number), ""));
        }
        for (uint16 i; i < count; ++i) {
            eint term = _run(_junkStep(kind, ++number, i), factor, inputs);
            sum = _run(abi.encodePacked(Op.Add, FIRST, SECOND), abi.encode(sum, term));
            if (number % JUNK_PER_SUM == 0) {
                eint[] memory both = new eint[](2);
                both[0] = sum;
                both[1] = _run(abi.encodePacked(Op.Neg, FIRST), abi.encode(sum));
                _show(both);
            }
        }
        _junkCount = number;
        _keep(sum);
    }

    /// @notice Adds `links` multiplications to the chain, in programs of `size`. The owner may
    /// read the last `shown`.
    /// @dev Only a factor of one leaves the bound as it is, and so lets a chain grow for ever.
    function extend(uint64 links, uint64 shown, uint16 size) external onlyOwner {
        (eint link, eint[] memory last) = (_tip, new eint[](shown));
        bytes memory code = abi.encodePacked(VERSION);
        for (uint16 i; i < size; ++i) {
            code = abi.encodePacked(code, Op.Mul, i == 0 ? FIRST : i - 1, uint16(1), Op.Mark, i);
        }
        for (uint256 left = links; left > 0;) {
            uint256 free = _freeMemory();
            assembly ("memory-safe") {
                if lt(left, size) { mstore(code, add(1, mul(8, left))) }
            }
            bytes memory results = _executor.run(code, abi.encode(link), new bytes[](0), true);
            for (uint256 offset; offset < results.length; offset += 32) {
                link = eint.wrap(Words.wordAt(results, offset));
                if (left <= shown) last[shown - left] = link;
                --left;
            }
            _release(free);
        }
        _show(last);
        _keep(link);
    }

    /// @notice Lets the owner read `count` sums of two of these eight-limb inputs.
    function stock(bytes[] calldata inputs, uint64 count) external onlyOwner {
        eint[] memory terms = new eint[](inputs.length);
        for (uint256 i; i < inputs.length; ++i) {
            terms[i] = eint.wrap(_executor.input(inputs[i], msg.sender, 8));
        }
        eint[] memory sums = new eint[](count);
        for (uint256 i; i < count; ++i) {
            bytes memory both = abi.encode(terms[i / terms.length], terms[i % terms.length]);
            sums[i] = _run(abi.encodePacked(Op.Add, FIRST, SECOND), both);
        }
        _show(sums);
    }

    /// @notice Keeps the ledger's processor busy. Hashing is among the slowest ways to spend gas.
    function compute(uint256 rounds) public pure returns (bytes32 hash) {
        assembly ("memory-safe") {
            for {} rounds { rounds := sub(rounds, 1) } {
                mstore(0, keccak256(0, 32))
                mstore(0, keccak256(0, 32))
                mstore(0, keccak256(0, 32))
                mstore(0, keccak256(0, 32))
            }
            hash := mload(0)
        }
    }

    /// @notice Computes, and then uses up all the gas that the transaction has left.
    function burn(uint256 rounds) external pure {
        if (compute(rounds) == bytes32(type(uint256).max)) return;
        assembly ("memory-safe") {
            invalid()
        }
    }

    function _run(bytes memory step, bytes memory operands) private returns (eint) {
        return _run(step, operands, new bytes[](0));
    }

    /// @dev A program of one operation, and its mark.
    function _run(bytes memory step, bytes memory operands, bytes[] memory inputs)
        private
        returns (eint result)
    {
        uint256 free = _freeMemory();
        bytes memory code = abi.encodePacked(VERSION, step, Op.Mark, uint16(0));
        result = eint.wrap(bytes32(_executor.run(code, operands, inputs, true)));
        _release(free);
    }

    /// @dev Bytes that do not compress. They are made here, which costs less than sending them.
    function _noise(uint256 length) private view returns (bytes memory noise) {
        noise = new bytes(length);
        bytes32 word = keccak256(abi.encode(address(this), _junkCount));
        assembly ("memory-safe") {
            for { let offset := 0 } lt(offset, length) { offset := add(offset, 32) } {
                mstore(0, word)
                word := keccak256(0, 32)
                mstore(add(add(noise, 32), offset), word)
            }
        }
    }

    function _junkStep(Junk kind, uint64 number, uint16 place) private pure returns (bytes memory) {
        if (kind == Junk.Mul) return abi.encodePacked(Op.Mul, FIRST, place);
        if (kind == Junk.Constant) return abi.encodePacked(Op.Constant, number);
        // Such an input is rejected, but only after its pad is paid.
        return abi.encodePacked(Op.Input, uint8(1), uint160(number));
    }

    function _show(eint[] memory handles) private {
        for (uint256 first; first < handles.length; first += LIST) {
            uint256 left = handles.length - first;
            eint[] memory list = new eint[](left < LIST ? left : LIST);
            for (uint256 i; i < list.length; ++i) {
                list[i] = handles[first + i];
            }
            _executor.allowReadForever(list, _owner);
        }
    }

    function _keep(eint tip) private {
        _executor.allow(eint.unwrap(tip), address(this));
        _tip = tip;
    }

    function _freeMemory() private pure returns (uint256 free) {
        assembly ("memory-safe") {
            free := mload(0x40)
        }
    }

    /// @dev A long call would otherwise pay for its memory quadratically.
    function _release(uint256 free) private pure {
        assembly {
            mstore(0x40, free)
        }
    }
}
