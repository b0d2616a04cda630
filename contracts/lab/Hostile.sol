// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {IDecryption, IExecutor} from "../src/Veil.sol";
import {Op} from "../src/lib/Handles.sol";
import {Words} from "../src/lib/Words.sol";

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

    /// @dev Some junk: its first number among all, its place in this call, and how much there is.
    struct Range {
        uint64 number;
        uint64 place;
        uint64 size;
    }

    uint64 private constant JUNK_PER_SUM = 50;
    uint256 private constant LINKS_PER_PROGRAM = 100;
    // The format of a program is in Interpreter.sol.
    uint8 private constant VERSION = 1;
    uint16 private constant FIRST_OPERAND = 256;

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
        for (uint64 done; done < count;) {
            uint64 size = JUNK_PER_SUM - number % JUNK_PER_SUM;
            if (size > count - done) size = count - done;
            sum = _sumJunk(kind, sum, factor, Range(number + 1, done, size));
            (number, done) = (number + size, done + size);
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
        bytes memory code = abi.encodePacked(VERSION, Op.Mul, FIRST_OPERAND, uint16(1));
        for (uint16 i = 1; i < LINKS_PER_PROGRAM && i < links; ++i) {
            code = abi.encodePacked(code, Op.Mul, i - 1, uint16(1));
        }
        for (uint256 left = links; left > 0;) {
            uint256 size = left < LINKS_PER_PROGRAM ? left : LINKS_PER_PROGRAM;
            assembly ("memory-safe") {
                mstore(code, add(1, mul(5, size)))
            }
            bytes memory results = _executor.run(code, abi.encode(link), new bytes[](0), true);
            for (uint256 i; i < size; ++i) {
                link = Words.wordAt(results, 32 * i);
                if (left <= shown) last[shown - left] = link;
                --left;
            }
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

    /// @dev One program. Its memory is given back, or a long call would pay for it quadratically.
    function _sumJunk(Junk kind, bytes32 sum, bytes32 factor, Range memory range)
        private
        returns (bytes32)
    {
        uint256 free;
        assembly {
            free := mload(0x40)
        }
        bytes memory code = abi.encodePacked(VERSION);
        for (uint16 i; i < range.size; ++i) {
            bytes memory step = _junkStep(kind, range.number + i, range.place + i);
            code = abi.encodePacked(code, step, Op.Add, i == 0 ? FIRST_OPERAND : 2 * i - 1, 2 * i);
        }
        bytes memory operands = kind == Junk.Mul ? abi.encode(sum, factor) : abi.encode(sum);
        bytes[] memory inputs = new bytes[](kind == Junk.Input ? range.size : 0);
        bytes memory results = _executor.run(code, operands, inputs, true);
        sum = Words.wordAt(results, results.length - 32);
        assembly {
            mstore(0x40, free)
        }
        return sum;
    }

    function _junkStep(Junk kind, uint64 number, uint64 place) private pure returns (bytes memory) {
        if (kind == Junk.Mul) return abi.encodePacked(Op.Mul, FIRST_OPERAND + 1, uint16(place));
        if (kind == Junk.Constant) return abi.encodePacked(Op.Constant, number);
        // An empty input is rejected, but only after its pad is paid.
        return abi.encodePacked(Op.Input, uint8(1), uint160(number));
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
