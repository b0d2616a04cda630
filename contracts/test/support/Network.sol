// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {AppRegistry} from "../../src/AppRegistry.sol";
import {Checkpoints} from "../../src/Checkpoints.sol";
import {Committees, IFoundingKey} from "../../src/Committees.sol";
import {Decryption} from "../../src/Decryption.sol";
import {Executor} from "../../src/Executor.sol";
import {eint} from "../../src/Veil.sol";
import {PermanentGrants} from "../../src/executor/PermanentGrants.sol";
import {ProgramRuns} from "../../src/executor/ProgramRuns.sol";
import {ReadAccess} from "../../src/executor/ReadAccess.sol";
import {TableRuns} from "../../src/executor/TableRuns.sol";
import {Op} from "../../src/lib/Handles.sol";
import {Restores} from "../../src/lib/Restores.sol";
import {Header, Tables} from "../../src/lib/Tables.sol";
import {Proxy} from "../../src/upgrades/Proxy.sol";
import {Releases} from "../../src/upgrades/Releases.sol";
import {Deployer} from "./Deployer.sol";
import {TableEvent, TableTrace} from "./TableTrace.sol";
import {Vm, vm} from "./Test.sol";
import {Ran, Step, Trace} from "./Trace.sol";

/// @dev The network's contracts with committees of 20 and 13, and a plaintext stand-in for the
/// operators: an input is its value in the clear, and `_evaluate` replays the executor's events.
abstract contract Network {
    address internal constant REGISTRAR = address(0x4e6);
    uint32 internal constant DELAY = 2 days;

    Committees internal committees;
    Checkpoints internal checkpoints;
    Executor internal executor;
    /// @dev Handles and inputs name it. It is `executor`, unless the network was upgraded.
    Executor internal firstExecutor;
    Decryption internal decryption;
    AppRegistry internal appRegistry;

    /// @dev In ascending order of address, as quorum signatures must be.
    uint256[] internal operatorKeys;
    uint256[] internal keyNodeKeys;

    mapping(bytes32 handle => int256) private _values;
    mapping(bytes32 handle => bool) private _minted;
    /// @dev The step that computed a handle. An input has none.
    mapping(bytes32 handle => Step) private _origins;
    /// @dev A list that each handle was granted in for ever, as a client would find it.
    mapping(bytes32 handle => mapping(address reader => bytes32[])) private _lists;
    mapping(bytes23 table => Header) private _headers;
    mapping(bytes23 table => bytes32[]) private _leaves;
    mapping(bytes23 table => bytes32[]) private _noteHashes;
    uint256 private _inputs;

    constructor() {
        operatorKeys = _sortedKeys(100, 20);
        keyNodeKeys = _sortedKeys(200, 13);
        (committees, checkpoints) = _deployCommittees();
        (executor, decryption) = _deployExecutor();
        (firstExecutor, appRegistry) = (executor, new AppRegistry(address(decryption)));
    }

    function _deployExecutor() internal virtual returns (Executor, Decryption) {
        Releases releases = committees.releases();
        Proxy first =
            new Proxy(address(0), releases, "executor", abi.encode(_registrar(), checkpoints, 0));
        Proxy second = new Proxy(address(0), releases, "decryption", abi.encode(first));
        return (Executor(address(first)), Decryption(address(second)));
    }

    function _deployCommittees() internal virtual returns (Committees, Checkpoints) {
        return new Deployer().deploy(_founders(), address(0));
    }

    function _founders() internal view returns (Committees.Founders memory) {
        return Committees.Founders(
            _addresses(operatorKeys),
            14,
            _addresses(keyNodeKeys),
            _dealingKeys(13),
            9,
            DELAY,
            IFoundingKey(address(0))
        );
    }

    function _registrar() internal pure virtual returns (address) {
        return address(0);
    }

    /// @dev What a restore of the bundled ledger leaves: code that answers with one of its slots.
    function _markRestored() internal {
        vm.etch(Restores.MARK, hex"5f35545f5260205ff3");
        vm.store(Restores.MARK, bytes32(uint256(1)), bytes32(block.number));
        vm.store(Restores.MARK, 0, bytes32(uint256(1.8e15)));
    }

    function _setQuota(address sponsor, uint64 capacityMs, uint64 refillMsPerSecond) internal {
        vm.prank(REGISTRAR);
        executor.setQuota(sponsor, capacityMs, refillMsPerSecond);
    }

    /// @dev Records the checkpoint of a block's best-effort work.
    function _record(uint256 blockNumber) internal {
        uint64 batch = uint64(2 * blockNumber + 1);
        _record(
            batch, "block", "root", _signAll(operatorKeys, 14, _endorsed(batch, "block", "root"))
        );
    }

    function _record(uint64 batch, bytes32 blockHash, bytes32 root, bytes memory signatures)
        internal
    {
        Checkpoints.SignedCheckpoint[] memory signed = new Checkpoints.SignedCheckpoint[](1);
        signed[0] = Checkpoints.SignedCheckpoint(batch, blockHash, root, signatures);
        checkpoints.record(signed);
    }

    function _endorsed(uint64 batch, bytes32 blockHash, bytes32 root)
        internal
        view
        returns (bytes32)
    {
        bytes32 typeHash = keccak256("Checkpoint(uint64 batch,bytes32 blockHash,bytes32 root)");
        return
            _digest(address(checkpoints), keccak256(abi.encode(typeHash, batch, blockHash, root)));
    }

    /// @dev Runs code that needs no operand and no input.
    function _run(bytes memory code, bool isSponsored) internal returns (bytes32[] memory) {
        return Trace.words(executor.run(code, "", new bytes[](0), isSponsored));
    }

    function _encrypt(uint256 value) internal returns (bytes memory) {
        return abi.encode(value, ++_inputs);
    }

    /// @dev With the length and the tag of a real input.
    function _encrypt(uint256 value, uint8 limbs, address app, address sender)
        internal
        returns (bytes memory input)
    {
        uint256 rounds = limbs > 4 ? 3 : limbs > 2 ? 2 : limbs - 1;
        input = new bytes(96 * uint256(limbs) + 32 * (15 + 2 * rounds) + 80);
        bytes32 noise = keccak256(abi.encode(++_inputs));
        assembly {
            for { let end := mload(input) } gt(end, 31) { end := sub(end, 32) } {
                mstore(add(input, end), noise)
            }
            mstore(add(input, 32), value)
        }
        bytes32 tag = keccak256(
            abi.encode(block.chainid, firstExecutor, app, sender, limbs, keccak256(input))
        );
        input = bytes.concat(input, bytes8(tag));
    }

    /// @dev A table's inputs, with the length and the tag of real ones.
    /// @param isProved If false, the operators refuse the proof, and every value counts as zero.
    function _encryptBatch(
        uint256[] memory values,
        uint8[] memory widths,
        address app,
        address sender,
        bool isProved
    ) internal returns (bytes memory inputs) {
        uint256 limbs;
        for (uint256 i; i < widths.length; ++i) {
            limbs += widths[i];
        }
        inputs = new bytes(TableTrace.inputsLength(limbs) - 8);
        bytes32 noise = keccak256(abi.encode(++_inputs));
        assembly {
            for { let end := mload(inputs) } gt(end, 31) { end := sub(end, 32) } {
                mstore(add(inputs, end), noise)
            }
            let place := add(inputs, 32)
            for { let i := 1 } iszero(gt(i, mload(values))) { i := add(i, 1) } {
                mstore(place, mload(add(values, shl(5, i))))
                place := add(place, shl(6, mload(add(widths, shl(5, i)))))
            }
            if iszero(isProved) { mstore(place, 0) }
        }
        noise = keccak256(inputs);
        noise = keccak256(abi.encode(block.chainid, firstExecutor, app, sender, limbs, noise));
        return bytes.concat(inputs, bytes8(noise));
    }

    /// @dev The header of the table that has `value`, as a client finds it.
    function _headerOf(eint value) internal returns (Header memory) {
        _evaluate();
        return _headers[bytes23(eint.unwrap(value))];
    }

    /// @dev The lists by which a read shows the rule of the table that has `value`, for its row.
    function _rowGrants(eint value) internal returns (bytes32[] memory, bytes32[] memory) {
        (Header memory header, bytes23 id) = (_headerOf(value), bytes23(eint.unwrap(value)));
        uint8 row = uint8(eint.unwrap(value)[23]);
        bytes32 noteHash = row < header.rows ? _noteHashes[id][row] : bytes32(0);
        return TableTrace.asGrants(header, id, _leaves[id], row, noteHash);
    }

    /// @dev Evaluates what was logged since `vm.recordLogs`, and counts the handles that are new.
    function _evaluate() internal returns (Vm.Log[] memory logs, uint256 newHandles) {
        logs = vm.getRecordedLogs();
        for (uint256 i; i < logs.length; ++i) {
            if (logs[i].topics.length == 0) continue;
            if (logs[i].topics[0] == ProgramRuns.ProgramRan.selector) {
                newHandles += _evaluate(Trace.decode(logs[i].data).steps);
            } else if (logs[i].topics[0] == TableRuns.TableRan.selector) {
                newHandles += _evaluate(bytes23(logs[i].topics[1]), TableTrace.decode(logs[i]));
            } else if (logs[i].topics[0] == PermanentGrants.GrantedForever.selector) {
                (,,, bytes32[] memory list) =
                    abi.decode(logs[i].data, (address, address, bool, bytes32[]));
                for (uint256 j; j < list.length; ++j) {
                    _lists[list[j]][address(uint160(uint256(logs[i].topics[1])))] = list;
                }
            }
        }
    }

    /// @dev Evaluates what was logged, and returns the programs.
    function _programs() internal returns (Ran[] memory) {
        (Vm.Log[] memory logs,) = _evaluate();
        return Trace.programs(logs);
    }

    function _latest() internal returns (Ran memory) {
        Ran[] memory programs = _programs();
        return programs[programs.length - 1];
    }

    /// @dev Decrypts as `reader` would, who must therefore be allowed.
    function _open(eint value, address reader) internal returns (int256) {
        _evaluate();
        vm.assertTrue(_minted[eint.unwrap(value)] && _canRead(value, reader));
        return _values[eint.unwrap(value)];
    }

    /// @dev What whoever encrypted a value knows of it.
    function _valueOf(eint value) internal returns (int256) {
        _evaluate();
        return _values[eint.unwrap(value)];
    }

    /// @dev All that `reader` sees on decrypting: each limb, and not only the value that they make.
    function _openLimbs(eint value, address reader) internal returns (int256[8] memory) {
        _open(value, reader);
        return _limbsOf(eint.unwrap(value));
    }

    /// @dev The inputs for `Veil.normalize`, made as a client makes them from what `reader` sees.
    function _carries(eint value, address reader) internal returns (bytes[] memory) {
        return _carries(_openLimbs(value, reader), value.width(), value.carryInputs());
    }

    function _carries(int256[8] memory limbs, uint256 width, uint256 count)
        internal
        returns (bytes[] memory inputs)
    {
        inputs = new bytes[](count);
        uint256[] memory words = new uint256[](inputs.length);
        int256 carry;
        for (uint256 i; i + 1 < width; ++i) {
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

    function _canRead(eint value, address reader) internal returns (bool) {
        return _accessOf(value, reader).isAllowed;
    }

    function _accessOf(eint value, address reader) internal returns (ReadAccess.Access memory) {
        _evaluate();
        bytes32[] memory list = _lists[eint.unwrap(value)][reader];
        bool isInTable = Tables.isInTable(eint.unwrap(value));
        bytes32[][] memory grants =
            new bytes32[][]((list.length == 0 ? 0 : 1) + (isInTable ? 2 : 0));
        if (isInTable) (grants[0], grants[1]) = _rowGrants(value);
        if (list.length != 0) grants[grants.length - 1] = list;
        return executor.accessOf(reader, _listOf(eint.unwrap(value)), grants);
    }

    function _listOf(bytes32 only) internal pure returns (bytes32[] memory list) {
        list = new bytes32[](1);
        list[0] = only;
    }

    function _listOf(bytes32 first, bytes32 second) internal pure returns (bytes32[] memory list) {
        list = new bytes32[](2);
        (list[0], list[1]) = (first, second);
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

    function _dealingKeys(uint256 count) internal pure returns (bytes32[] memory keys) {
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
        Step storage step = _origins[handle];
        Op op = step.op;
        if (op == Op.Input || op == Op.Constant) return _bytesOf(uint256(_values[handle]));
        if (op == Op.Mul) return _times(_limbsOf(step.a), step.number);
        if (op == Op.Fold) {
            limbs[0] = _values[handle];
            return limbs;
        }
        // A negation's `b` is zero, which has no origin and no value.
        (int256[8] memory a, int256[8] memory b) = (_limbsOf(step.a), _limbsOf(step.b));
        for (uint256 i; i < 8; ++i) {
            limbs[i] = op == Op.Add ? a[i] + b[i] : op == Op.Sub ? a[i] - b[i] : -a[i];
        }
    }

    function _evaluate(bytes23 id, TableEvent memory ran) private returns (uint256 newHandles) {
        _headers[id] = TableTrace.header(ran);
        (_leaves[id], _noteHashes[id]) =
        (TableTrace.leaves(ran.table), TableTrace.noteHashes(ran.table));
        return _evaluate(TableTrace.steps(id, ran));
    }

    function _evaluate(Step[] memory steps) private returns (uint256 newHandles) {
        for (uint256 i; i < steps.length; ++i) {
            if (steps[i].op == Op.Mark || _minted[steps[i].result]) continue;
            _values[steps[i].result] = _apply(steps[i]);
            _minted[steps[i].result] = true;
            if (steps[i].op != Op.Input) _origins[steps[i].result] = steps[i];
            ++newHandles;
        }
    }

    function _apply(Step memory step) internal view virtual returns (int256) {
        if (step.op == Op.Input) {
            return step.input.length < 32 ? int256(0) : int128(int256(uint256(bytes32(step.input))));
        }
        if (step.op == Op.Constant) return int256(step.number);
        if (step.op == Op.Add) return _values[step.a] + _values[step.b];
        if (step.op == Op.Sub) return _values[step.a] - _values[step.b];
        if (step.op == Op.Neg) return -_values[step.a];
        if (step.op == Op.Mul) return _values[step.a] * int256(step.number);
        // A table's `Both` has a second operand. If that is secret, the cipher gives a large multiple of it.
        return _values[step.b] != 0 ? _values[step.b] : _values[step.a];
    }
}
