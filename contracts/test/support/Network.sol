// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AppRegistry} from "../../src/AppRegistry.sol";
import {Committees} from "../../src/Committees.sol";
import {Decryption} from "../../src/Decryption.sol";
import {Executor} from "../../src/Executor.sol";
import {eint} from "../../src/Veil.sol";
import {Vm, vm} from "./Test.sol";

/// @dev The network's contracts with committees of 20 and 13, and a plaintext stand-in for the
/// operators: an input is its value in the clear, and `_evaluate` replays the executor's events.
abstract contract Network {
    Committees internal committees;
    Executor internal executor;
    Decryption internal decryption;
    AppRegistry internal appRegistry;

    /// @dev In ascending order of address, as quorum signatures must be.
    uint256[] internal operatorKeys;
    uint256[] internal keyNodeKeys;

    mapping(bytes32 handle => int256) private _values;
    mapping(bytes32 handle => bool) private _minted;
    /// @dev The data of the event that computed a handle. An input has none.
    mapping(bytes32 handle => bytes) private _origins;
    uint256 private _inputs;

    constructor() {
        operatorKeys = _sortedKeys(100, 20);
        keyNodeKeys = _sortedKeys(200, 13);
        committees = new Committees(
            _addresses(operatorKeys), 14, _addresses(keyNodeKeys), _sealingKeys(13), 9
        );
        executor = new Executor();
        decryption = new Decryption(executor, committees);
        appRegistry = new AppRegistry(address(decryption));
    }

    function _encrypt(uint256 value) internal returns (bytes memory) {
        return abi.encode(value, ++_inputs);
    }

    /// @dev Evaluates what was logged since `vm.recordLogs`, and counts the handles that are new.
    function _evaluate() internal returns (Vm.Log[] memory logs, uint256 newHandles) {
        logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; ++i) {
            bytes32 result = bytes32(logs[i].data);
            if (logs[i].topics[0] == Executor.InputSubmitted.selector) {
                (,,,, bytes memory input) =
                    abi.decode(logs[i].data, (bytes32, address, address, address, bytes));
                _values[result] = abi.decode(input, (int256));
            } else if (logs[i].topics[0] == Executor.Computed.selector) {
                _values[result] = _apply(logs[i].data);
                _origins[result] = logs[i].data;
            } else {
                continue;
            }
            if (!_minted[result]) ++newHandles;
            _minted[result] = true;
        }
    }

    /// @dev Decrypts as `reader` would, who must therefore be allowed.
    function _open(eint value, address reader) internal returns (int256) {
        _evaluate();
        vm.assertTrue(_minted[eint.unwrap(value)] && _canRead(value, reader));
        return _values[eint.unwrap(value)];
    }

    /// @dev All that `reader` sees on decrypting: each limb, and not only the value that they make.
    function _openLimbs(eint value, address reader) internal returns (int256[8] memory) {
        _open(value, reader);
        return _limbsOf(eint.unwrap(value));
    }

    /// @dev The inputs for `Veil.normalize`, made as a client makes them from what `reader` sees.
    function _carries(eint value, address reader) internal returns (bytes[] memory inputs) {
        int256[8] memory limbs = _openLimbs(value, reader);
        inputs = new bytes[](value.carryInputs());
        uint256[] memory words = new uint256[](inputs.length);
        int256 carry;
        for (uint256 i; i + 1 < value.width(); ++i) {
            carry = (limbs[i] + carry) >> 8;
            uint256 rest = uint256(carry + int256(128 * 255 ** (inputs.length - 1)));
            for (uint256 j = inputs.length; j > 0; --j) {
                words[j - 1] |= rest % 255 << 8 * i;
                rest /= 255;
            }
        }
        for (uint256 j; j < inputs.length; ++j) {
            inputs[j] = _encrypt(words[j]);
        }
    }

    function _bytesOf(uint256 value) internal pure returns (int256[8] memory limbs) {
        for (uint256 i; i < 8; ++i) {
            limbs[i] = int256(value >> 8 * i & 0xff);
        }
    }

    function _times(int256[8] memory a, uint256 k) internal pure returns (int256[8] memory limbs) {
        for (uint256 i; i < 8; ++i) {
            limbs[i] = a[i] * int256(k & 0xff) + (i == 0 ? int256(0) : a[i - 1] * int256(k >> 8));
        }
    }

    function _canRead(eint value, address reader) internal view returns (bool) {
        return executor.canRead(eint.unwrap(value), reader);
    }

    /// @dev What honest key nodes sign for a public value: the truth, whatever it is.
    function _attest(eint value) internal returns (bytes memory) {
        bytes32 message = keccak256(
            abi.encode(
                keccak256("Plaintext(bytes32 handle,int256 value)"), value, _open(value, address(0))
            )
        );
        return _signAll(keyNodeKeys, 9, _digest(address(decryption), message));
    }

    function _digest(address verifier, bytes32 message) internal view returns (bytes32) {
        bytes32 domainType = keccak256(
            "EIP712Domain(string name,string version,uint256 chainId,address verifyingContract)"
        );
        bytes32 domain = keccak256(
            abi.encode(domainType, keccak256("Veilpay"), keccak256("1"), block.chainid, verifier)
        );
        return keccak256(abi.encodePacked(hex"1901", domain, message));
    }

    function _sign(uint256 key, bytes32 digest) internal pure returns (bytes memory) {
        (uint8 v, bytes32 r, bytes32 s) = vm.sign(key, digest);
        return abi.encodePacked(r, s, v);
    }

    function _signAll(uint256[] memory keys, uint256 count, bytes32 digest)
        internal
        pure
        returns (bytes memory signatures)
    {
        for (uint256 i; i < count; ++i) {
            signatures = bytes.concat(signatures, _sign(keys[i], digest));
        }
    }

    function _addresses(uint256[] memory keys) internal pure returns (address[] memory accounts) {
        accounts = new address[](keys.length);
        for (uint256 i; i < keys.length; ++i) {
            accounts[i] = vm.addr(keys[i]);
        }
    }

    function _sealingKeys(uint256 count) internal pure returns (bytes32[] memory keys) {
        keys = new bytes32[](count);
        for (uint256 i; i < count; ++i) {
            keys[i] = bytes32(i + 1);
        }
    }

    function _sortedKeys(uint256 first, uint256 count)
        internal
        pure
        returns (uint256[] memory keys)
    {
        keys = new uint256[](count);
        for (uint256 i; i < count; ++i) {
            uint256 j = i;
            for (; j > 0 && vm.addr(keys[j - 1]) > vm.addr(first + i); --j) {
                keys[j] = keys[j - 1];
            }
            keys[j] = first + i;
        }
    }

    function _limbsOf(bytes32 handle) private view returns (int256[8] memory limbs) {
        if (_origins[handle].length == 0) return _bytesOf(uint256(_values[handle]));
        (, Executor.Op op, bytes32 lhs, bytes32 rhs) =
            abi.decode(_origins[handle], (bytes32, Executor.Op, bytes32, bytes32));
        if (op == Executor.Op.Constant) return _bytesOf(uint256(lhs));
        if (op == Executor.Op.Mul) return _times(_limbsOf(lhs), uint256(rhs));
        if (op == Executor.Op.Fold) {
            limbs[0] = _values[handle];
            return limbs;
        }
        // A negation's `rhs` is zero, which has no origin and no value.
        (int256[8] memory a, int256[8] memory b) = (_limbsOf(lhs), _limbsOf(rhs));
        for (uint256 i; i < 8; ++i) {
            limbs[i] =
                op == Executor.Op.Add ? a[i] + b[i] : op == Executor.Op.Sub ? a[i] - b[i] : -a[i];
        }
    }

    function _apply(bytes memory data) private view returns (int256) {
        (, Executor.Op op, bytes32 lhs, bytes32 rhs) =
            abi.decode(data, (bytes32, Executor.Op, bytes32, bytes32));
        if (op == Executor.Op.Constant) return int256(uint256(lhs));
        if (op == Executor.Op.Add) return _values[lhs] + _values[rhs];
        if (op == Executor.Op.Sub) return _values[lhs] - _values[rhs];
        if (op == Executor.Op.Neg) return -_values[lhs];
        if (op == Executor.Op.Mul) return _values[lhs] * int256(uint256(rhs));
        return _values[lhs];
    }
}
