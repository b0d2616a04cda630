// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Checkpoints} from "../src/Checkpoints.sol";
import {Committees} from "../src/Committees.sol";
import {Decryption} from "../src/Decryption.sol";
import {ExecutorRuns, ExecutorViews} from "../src/Executor.sol";
import {eint} from "../src/Veil.sol";
import {Proxy} from "../src/upgrades/Proxy.sol";
import {Releases} from "../src/upgrades/Releases.sol";
import {Network} from "../test/support/Network.sol";
import {vm} from "../test/support/Test.sol";

/// @dev Tells whether two calls are in one transaction.
contract TransactionProbe {
    bool private transient _wasCalled;

    function wasCalled() external returns (bool was) {
        (was, _wasCalled) = (_wasCalled, true);
    }
}

/// @title A network for `forge test`
/// @notice The contracts are the real ones, so access and bounds are checked as on a ledger. But values
/// are plaintext, no proof is checked, and there is nothing to wait for. Give your contract's
/// constructor `address(decryption)`.
/// @dev It learns of operations from `vm.getRecordedLogs`, so a test must not take those itself.
abstract contract VeilTest is Network {
    /// @notice Call it first in `setUp`.
    /// @dev Without `--isolate`, forge runs a whole test as one transaction. A right that ends with its
    /// transaction would then last from call to call, and hide a forgotten `allowThis`.
    function startVeil() internal {
        TransactionProbe probe = new TransactionProbe();
        probe.wasCalled();
        require(!probe.wasCalled(), "VeilTest needs `forge test --isolate`");
        vm.recordLogs();
    }

    /// @notice An input that only `sender` can use, and only with `app`.
    function encrypt(uint64 value, uint8 limbs, address app, address sender)
        internal
        returns (bytes memory)
    {
        require(uint256(value) >> 8 * uint256(limbs) == 0, "the value does not fit its limbs");
        return _encrypt(value, limbs, app, sender);
    }

    /// @notice A table's inputs, row by row and then the footer's, each in its number of limbs.
    function encryptBatch(
        uint256[] memory values,
        uint8[] memory limbs,
        address app,
        address sender
    ) internal returns (bytes memory) {
        require(values.length == limbs.length, "each value needs its limbs");
        for (uint256 i; i < values.length; ++i) {
            require(values[i] >> 8 * uint256(limbs[i]) == 0, "a value does not fit its limbs");
        }
        return _encryptBatch(values, limbs, app, sender, true);
    }

    /// @notice Fails the test unless `reader` is allowed.
    function decrypt(eint value, address reader) internal returns (int256) {
        return _open(value, reader);
    }

    function canDecrypt(eint value, address reader) internal returns (bool) {
        return _canRead(value, reader);
    }

    /// @notice A publicly decryptable value, with the signatures for `checkSignatures`.
    function decryptPublic(eint value) internal returns (int256, bytes memory signatures) {
        return (_open(value, address(0)), _attest(value));
    }

    /// @notice What `sender`, who may read `value`, gives `app` for `normalize`.
    function encryptCarries(eint value, address app, address sender)
        internal
        returns (bytes[] memory)
    {
        uint8 width = value.width();
        bytes[] memory carries = _carries(_openLimbs(value, sender), width, value.carryInputs());
        return _bind(carries, width - 1, app, sender);
    }

    /// @notice The same for `checkNotNegative` of `value - less`. If that is negative, this is a
    /// cheat's witness, whose check is not zero.
    function encryptWitness(eint value, uint64 less, address app, address sender)
        internal
        returns (bytes memory witness, bytes[] memory carries)
    {
        int256[8] memory limbs = _openLimbs(value, sender);
        uint64 rest = uint64(uint256(_open(value, sender) - int256(uint256(less))));
        for (uint256 i; i < 8; ++i) {
            limbs[i] -= _bytesOf(less)[i] + _bytesOf(rest)[i];
        }
        return (_encrypt(rest, 8, app, sender), _bind(_carries(limbs, 8, 4), 7, app, sender));
    }

    /// @dev From source, since an author's project has no artifacts.
    function _deployCommittees() internal override returns (Committees, Checkpoints) {
        (bytes32[] memory list, address[] memory codes) = (new bytes32[](4), new address[](4));
        (list[0], codes[0]) = ("committees", address(new Committees()));
        (list[1], codes[1]) = ("checkpoints", address(new Checkpoints()));
        (list[2], codes[2]) = ("executor", _deployExecutorsCode());
        (list[3], codes[3]) = ("decryption", address(new Decryption()));
        bytes memory founders = abi.encode(_founders());
        Releases names = new Releases(list, codes, founders);
        return (
            Committees(address(new Proxy{salt: 0}(address(0), names, "committees", founders))),
            Checkpoints(address(new Proxy(address(0), names, "checkpoints", abi.encode(0))))
        );
    }

    function _deployExecutorsCode() private returns (address last) {
        bytes memory code = bytes.concat(type(ExecutorViews).creationCode, bytes32(0));
        assembly ("memory-safe") {
            last := create2(0, add(code, 32), mload(code), 0)
        }
        return address(new ExecutorRuns(keccak256(code)));
    }

    function _bind(bytes[] memory inputs, uint8 limbs, address app, address sender)
        private
        returns (bytes[] memory)
    {
        for (uint256 i; i < inputs.length; ++i) {
            inputs[i] = _encrypt(uint256(bytes32(inputs[i])), limbs, app, sender);
        }
        return inputs;
    }
}
