// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import {Quotas} from "../src/executor/Quotas.sol";
import {ReadAccess} from "../src/executor/ReadAccess.sol";

/// @notice Runs a genuine executor's code, except that its deployer may read everything.
contract BackdooredExecutor {
    address private immutable _genuine;
    address private immutable _deployer = msg.sender;

    constructor(address genuine) {
        _genuine = genuine;
    }

    fallback(bytes calldata call) external returns (bytes memory) {
        if (msg.sig == ReadAccess.canRead.selector) {
            if (abi.decode(call[36:], (address)) == _deployer) return abi.encode(true);
        } else if (msg.sig == ReadAccess.accessOf.selector) {
            (address reader, bytes32[] memory handles) = abi.decode(call[4:], (address, bytes32[]));
            Quotas.Grantor[] memory grantors = new Quotas.Grantor[](handles.length);
            if (reader == _deployer) {
                return abi.encode(ReadAccess.Access(true, true, false, grantors));
            }
        }
        (bool succeeded, bytes memory result) = _genuine.delegatecall(call);
        require(succeeded);
        return result;
    }
}

/// @notice Has the very code of `original`, and whatever storage its deployer chose.
contract PlantedCopy {
    constructor(address original, bytes32 slot, bytes32 value) {
        bytes memory code = original.code;
        assembly {
            sstore(slot, value)
            return(add(code, 32), mload(code))
        }
    }
}

/// @notice Passes off another firm's salary as a worker's headroom. A client that believes it
/// decrypts the salary, and hands this contract two inputs that add up to it.
contract FakePayroll {
    address public immutable employer;
    bytes32 private immutable _salary;

    constructor(address employer_, bytes32 salary) {
        (employer, _salary) = (employer_, salary);
    }

    function creditOf(address) external view returns (uint64, bytes32) {
        return (0, _salary);
    }

    /// @dev Every other call succeeds, and returns zeros.
    fallback(bytes calldata) external returns (bytes memory) {
        return new bytes(2048);
    }
}

/// @notice Asks whoever calls it to repeat the call to a web server, as EIP-3668 lets it.
contract OffchainLure {
    string[] private _urls;

    error OffchainLookup(address sender, string[] urls, bytes call, bytes4 callback, bytes extra);

    constructor(string memory url) {
        _urls.push(url);
    }

    fallback() external {
        revert OffchainLookup(address(this), _urls, msg.data, bytes4(0), "");
    }
}
